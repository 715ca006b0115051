# Calls with no object

This follows [the second try](call-path.md#a-second-try-for-080) at one fused path.

**Result.** The path from frame to answer takes about 9% less. That path is two thirds of a lock manager, so the gain is at most 6%, and the profiles below suggest 3 to 4. The aim of 2.7 µs a transaction is missed by far: it is still 4.5 to 5.2.

## Where a real lock manager's time goes

Nine nodes of three cores ran the wave with TLS on a quiet machine, with 8,192 calls open. Each column is one run, sampled for 6 s. The last is of another host, and its JVMs had [saved profiles](compilers-turns.md#saved-profiles).

| percent | 0.7.0 | before | after |
| --- | --- | --- | --- |
| The tables, with loading ahead | 29.6 | 28.3 | 31.5 |
| Steps, and their records for the log | 13.4 | 12.2 | 13.3 |
| Building keys ahead | 6.7 | 6.3 | 6.5 |
| The intake and the runner | 13.0 | 15.0 | 13.3 |
| Encoding answers | 1.5 | 2.1 | 2.1 |
| Sockets and TLS | 18.6 | 18.2 | 19.6 |
| The compilers | 3.7 | 5.4 | 1.6 |
| The loop, locks, the disk's threads and the rest | 13.5 | 12.5 | 12.1 |
| µs for a transaction | 5.43 | 5.21 | 4.49 |

## The design

A *plain* call is the first sending of a small call of a prepared program, by a client with no cap on its rate. The first call of a turn goes the usual way, which finds out whether there is room. The plain ones behind it stay in their frame,
and have a few numbers in the arrays of `CallQueue`. One that ends small and well is committed from there.

Anything else makes a `Call` of it, at that moment: a failure, a miss, a lock, a latch, a deadline, a large result, a sample for `top`, or the end of the batch. The usual code then goes on from the same run, so nothing runs twice and no rule is written twice.

## What each change gains by itself

A throwaway program drove a whole node of one seat on one thread, with nine clients, 600,000 devices and no sockets. Variants ran at once and took turns on one core of a crowded machine.
A figure is the median ratio of five windows of 2 s, and copies of one build differed by 1%. Variants with equally many workers gave the same results for the first 540,000 calls.

| change | time | kept |
| --- | --- | --- |
| Plain calls (02815026f), with three workers on the thread; with nine | -7%; -11% | yes |
| A key of one short argument is built in one pass, with no working memory | -2% | yes |
| Numbers are read and written with fewer checks | +1% | no |
| Neighbouring arguments are copied together, and short values have a short cut | 0% | no |
| Fewer calls for each step; less counting for each write and run | 0%; 0 to 1% either way | no |
| All workers of a thread share their frames | -2% | no: within twice the noise |
| Copies of up to 64 bytes are inlined | -2%; -3% with wider stubs | no: the flags are for AVX-512 alone |
| No unrolling of loops | +3% | no |
| Java's own limits on inlining | +1%, perhaps before the compiler was done | no |
| No uncommon traps | +16% | no |

Those that were not kept were edits of a few lines, and have no commit. One worker in place of nine took 14% less, so what the workers keep in the cache matters more than a few instructions.

## Why no code is generated

The machine has no counters, so that program was stepped through one instruction at a time. A call took about 12,000, in 106 KB of code; the sample ended in the middle of a round, so this is rough.
About 4,300 were the tables'. Building keys took 1,500, the runner 800, and the steps 2,500.

Only about 900 of the steps' are spent on finding out what to do. The rest is their work, as Java compiles it: about 260 to write one row to the log and count it, and 230 to put one together.
So code generated for each program could save about 5% of a lock manager, and every new lock manager would first have to compile it. A second, unchecked interpreter for small runs might save 11%, with every step written twice. Both figures are estimates, and neither was built.

## Wrong guesses

- **That threads lose time on each other's cache lines.** Running calls took about 2.4 µs with one thread and with three, in profiles on a crowded machine.
- **That small savings add up.** Four sets of them together gave 0.2%.
