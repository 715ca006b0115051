# Flattening the path of a call

**Result.** The workers leave 34 B of garbage for a wave transaction instead of 190. **The rate of a real cluster did not change**, and the aims of 2.1 µs a call and of 50 B for the whole lock manager are both missed.

Nine nodes of three cores ran the wave flat out with TLS, for 20 s, before and after in turn. *Before* is 71c415a5, and *after* is that with only the changes below. No answer was wrong.

| | before | after |
| --- | --- | --- |
| Thousands a second | 364, 398, 417 | 405, 395, 391 |
| µs on the lock manager | 6.96, 6.43, 5.90 | 5.81, 6.00, 6.09 |
| µs on the median follower | 2.51, 2.40, 2.20 | 2.20, 2.26, 2.35 |
| The longest gap, ms | 77, 13, 73 | 92, 15, 18 |

The median costs fell by 6 to 7%, but the ranges overlap. The lock manager used 2.4 to 2.5 of its three cores. The long gaps were not traced.

Garbage was sampled with async-profiler on three nodes with TLS, in one run each. There *after* is cc05ae4f, which has other changes too.

| bytes for a transaction | before | after |
| --- | --- | --- |
| The lock manager's workers | 190 | 34, half of it from deletes by prefix |
| The whole lock manager | 478 | 295, of which 180 are the entry's own array |
| A follower | 322 | 258, of which 186 are that array |

`bench shapes` ran on one node with 100,000 items, both builds at once on eight shared cores. The ratios of the medians of three rounds were 1.06 for `plain`, 0.97 for `varied-rows` and 0.98 for `children`.
In two rounds of 2 s, `index`, `ordered` and `one-key` gave 0.94 to 1.30, `varied-rows` 0.72 and 1.10, and `children` 0.91 and 0.89.
**The shape of seed 5517 may be slower**: 0.90 in the long rounds, with 5% more CPU, and 0.58 and 0.86 in the short ones. It was not timed on a quiet machine.

## Where the time goes

Calls took about half of the lock manager's time. A quarter of that was loading rows ahead, a quarter reading and writing them, and the rest lay in some sixty methods.

Loading ahead waits for memory once for each stage: the directory, the bucket, the start of the row and its rest. It does so for memory rows, for cached disk rows, and again for keys that depend on a row.
A miss took 240 to 330 ns, and only 16 calls shared each wait. More [had not paid](wave-limits.md#what-each-change-gained), since each call had a frame of some fifteen objects.

## What each change gains by itself

A throwaway program drove one real worker and one follower with the wave's frames, on two million devices and with no sockets. Its variants ran at once on one core of a crowded machine, so that they shared the noise.
Copies of one build differed by up to 4%, so smaller figures mean nothing. Each is one comparison with the build before.

| change | worker's time | follower's | kept |
| --- | --- | --- | --- |
| Directories are read in a loop of their own, and the rest of a row loads with the next stage (79d59240) | -2 to -3% | -4 to -10% | yes |
| The calls of a batch share their memory (`Frames`), and all 64 may load together (2845a270) | -3% | | yes |
| Short cuts for one-byte numbers, short values and keys (cf857c16) | +1% | +1% | Only the check of arguments, which saves 24 B (cc05ae4f) |
| A plan counts once against the limit on loaded plans (e89c1298) | -13% | | yes |
| One cursor for an entry's images, fewer look-ups of tables, and overflow lines loaded ahead (b6a5c19c) | -4% | -6%, and 72 B | yes |
| Branches and conditions run without calls through interfaces; the last lease is remembered (634b193a) | -1% | | yes: those calls were 0.4% of a real lock manager |
| Frames lie in reused buffers (`FrameBuffers`, bd55cd56) | -1%, and 131 B | | yes |

These were tried and have no commit:

| trial | result |
| --- | --- |
| The JVM's default limits on inlining | -2% |
| AVX2 instead of AVX-512 | +7% |
| Groups of 16 calls instead of 8 | +4%, with one worker |
| Hash segments of twice the size, for a smaller directory | No change on the worker, and +7% on the follower |
| Not copying a row whose step only asks whether it exists | At most -2%, measured by making those rows tiny |
| A real prefetch instruction, in a C model | It saved between nothing and 400 ns for 12 lines, mostly under 150. Java would need machine code for each processor to issue one |

Rights were already checked once for each prepared program. Deadlines, budgets, replies and outcome records are still handled call by call: all that the intake, the commit and the answers do is about a sixth of a call.

## Wrong guesses

- **That the throwaway program predicts a node.** It showed a quarter less in all. Its largest step is probably its own artefact: a plan is weighed by what compiling it allocated, which in a fresh JVM includes loading classes.
  Such plans let few calls load together. A real node has compiled other programs by then.
- **That escape analysis stays put.** Splitting `readVarLong` in two cost nothing in that program, and 69 B a call on a real node.
- **That fewer instructions would show.** As [before](wave-limits.md#a-row-write-is-not-short-of-instructions), only waiting less for memory did.

## The path is bound by instructions

A second throwaway program drove a whole node of one seat on one thread, with three workers, a million devices and no sockets. Its profile had the same shape as a real lock manager's.
Variants took turns of 6,000 calls, and each figure is the median ratio of 70 or 120 turns. A call took 2.6 to 3.8 µs on a crowded machine. Copies of one build differed by up to 1.5%.

| variant | time | kept |
| --- | --- | --- |
| 100 devices and 10 users, so that no row misses the cache | -24% | |
| No loading ahead; none for keys that depend on a row | +42%; +6% | |
| No latches; no checksums; no lists of leases' rows | 0%; -2%; 0% | |
| No copies into the window and the watches' history | -0.5% | |
| Batches of 12 calls instead of 40 | +14% | |
| A value that no step reads is neither loaded nor copied (47c70a30) | +1% and -2.4%; with the next row, -3.5% and -2.2% | yes |
| Keys are copied and checked a word at a time | 0% and -0.7% | no |
| Short copies use no call | +1% | no |
| The prefetcher loads without its list of lines | +4% | no |
| The worker's own calls and frames are loaded ahead | +3% | no |
| 16, 32 or 128 calls load together instead of 64 | +4%, +3.5%, +11% | no |
| The JVM's default limits on inlining | -6%, and -8% on small tables | no: they slow a failover |
| Inlining is forced for ten small classes and methods | -3% | no |
| Compact object headers; no compressed pointers; no loop unrolling; AVX2 | +1%; +4%; +2%; +5% | no |

So the guess above was wrong too: with loading ahead, cache misses are only a quarter of the path. The rest is instructions, in about a hundred methods of which three take over 2.5%.
Rights, budgets, deadlines, outcome records and replies take 11% of a real node of one seat, and most of that is parsing and encoding that each call needs. So paying for them once for each batch was not built. What is left to try is code generated for each program,
which a new lock manager would have to compile just when it is busiest. The variants that were not kept have no commit.

`bench shapes` then ran against 0.5.0 on one node, both builds at once on eight shared cores. Over five rounds the ratios of the medians were 1.20 for `plain` and 1.04 for seed 5517.
**That seed still took 42% more CPU.** Over two rounds, where the worse run counts, they were 0.63 and 0.90, and 0.99 to 1.20 for `index`, `ordered` and `one-key`. A cold node's first round of `plain` gave 0.80.

## Why calls do not run on every node

Each node could run its own clients' calls, and send the lock manager only what they read and the finished rows. The lock manager would still have to check those reads and write the rows, and the writes hold most of the cache misses.

A model on the real tables compared that work with the wave compiled by hand. In four rounds on a crowded machine it took 0.94 to 1.57 µs against 1.20 to 2.26, or 22 to 30% less; an earlier run gave 10 to 25%.
That leaves out sockets, which cost the lock manager at least as much, since rows are larger than arguments. Every call would also make one more hop, which costs most at light load, and calls on a busy key would conflict and run again. It was not built.

## A second try, for 0.8.0

The aim was one fused path, for up to 1.5 times. **It was not built**, because no part of it showed a gain that could be measured. Only [inlining](inlining.md) did. [A third try](plain-calls.md) built a part of it.

This is one node of three crowded cores, flat out with TLS, at 4.65 µs a transaction. The shares are of all its samples.

| share | for |
| --- | --- |
| 31% | The tables and the cache of disk rows, with loading ahead |
| 16% | Steps: conditions, new rows, records and limits |
| 11% | The runner: loading a call, settling it and keeping its answer |
| 7% | Building keys ahead |
| 6% | Cutting, parsing and checking calls |
| 2% | Encoding answers |
| 27% | Sockets, TLS, the loop, the disk's threads and the compilers |

No method of the second to sixth rows has over 1.5%. Using arguments where they lie would save 0.3%, and the second parsing of each call 0.5%. Calls make no objects already: a lock manager of nine collected its young generation four to six times in 13 s.

| change | time | kept |
| --- | --- | --- |
| Keys are built plan by plan, a run clears nothing, a lease is checked once, and plain steps skip the rest (fd8320ebd) | -3% and -1%; no change in the profile's shares | yes, for its smaller methods |
| Keys are copied a word at a time; short cuts for short values and equality (056e5e806) | +2% | no |
| Three workers instead of nine, so that their frames stay in the cache | -1% | no |
| A segmented code cache | -3% | no: within the noise |
| No test before marking a card, with one thread | -3% and -6% | no: several threads would share those lines |
| One batch for a worker in each pass, and shorter passes | +1 to +3% in rate, each within 3%, with 1,800 calls open | no |

The second, fourth and fifth rows, and the second figure of the first, were measured [on one shared core](inlining.md#how-it-was-measured). Only the first two have commits.

A call stores about fifty references, and runs through about a hundred compiled methods. So it is probably short of instruction cache rather than of instructions. The machine had no counters to check that.

**Early tenuring was left off.** With a threshold of 2 the lock manager's old generation grew by about 130 KB a second under the wave, which means a full collection every twenty minutes or so.
On crowded cores followers still paused for 3 to 57 ms. On a quiet machine the lock manager's pauses were 2.5 to 5.6 ms as it is, and 1.9 to 3.5 with that threshold and the serial collector, whose full collections were not timed.
