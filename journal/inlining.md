# Inlining the row path, and nothing else

**Result.** A wave call costs the lock manager's thread about 5% less, for 13% more compiling. Java's own limits would gain 7 to 10%, but double the compiling, and three busy cores never finish that.

## The problem

`server.jvm` holds the limits on inlining far below Java's, [for the sake of failovers](after-a-failover.md). A profile then showed about a hundred separately compiled methods on a call's path, `Failure.checkLimit` and `Values.end` among them.

## How it was measured

Runs in turn on a shared machine differed by a half, so four nodes of one seat ran at once, each with `--workers 0` and its own driver. Their loops were pinned to one core, and all else ran on seven others.
A figure is the loop's processor time for a transaction over the same 6 to 10 s, as a ratio to the unchanged flags. The two halves of a run differed by 1 to 7%. Compiling is the total of C2's threads.

| flags | run 1 | run 2 | run 3 | compiling, s |
| --- | --- | --- | --- | --- |
| As they were | 1 | 1 | 1 | 8.9, 9.2 |
| No lower limit on the depth | 0.99 | | | |
| That, and `InlineSmallCode=2500` | | 0.98 | | 10.7 |
| That, with `FreqInlineSize=325` instead | | 0.93 | | 15.6 |
| `FreqInlineSize=325` alone | | | 0.97 | 15.5 |
| All three, which is Java's default | 0.91 | 0.93 | | 18.9 |
| **No lower limit on the depth, and twenty patterns of methods always inlined** | | | **0.94** | **10.4** |
| The same with eighteen more, of the runner and the intake | | | 0.95 | 11.8 |

## Why not Java's default

Nine nodes of three cores ran the wave flat out with TLS, on a million devices, for 26 s, in turn on a quiet machine. The second column also had the serial collector and a tenuring threshold of 2.

| | as it was | Java's limits |
| --- | --- | --- |
| Thousands a second | 487, 483, 595 | 366, 496, 455 |
| In the last second | 539, 510, 682 | 419, 614, 511 |
| The lock manager's C2 threads that waited for a core, on average in the second half | 0.2 to 0.3 | 4.6 to 4.7 |

The compilers [give way to calls](after-loading.md), so they got a quarter of a core, and the hot code stayed in its slow, profiling form for the whole run.

## What it may cost

**A failover was not timed with these flags.** One cold node of three cores ran flat out for 16 s, with the old flags and the new in turn, on a shared machine whose load changed throughout.

| three pairs | old | new |
| --- | --- | --- |
| Thousands a second in the first five seconds | 520, 552, 745 | 414, 432, 903 |
| µs for a transaction from the ninth second | 3.85, 4.80, 3.98 | 4.76, 3.83, 2.77 |

That decides nothing, but two of the three starts were a fifth slower. Time a failover at peak before adding to the list.

## Wrong guess

That the depth was the limit, since the methods left out of line were small and deep. It was their size: a message for an error, or a rare case, takes a method past 100 bytes.

`JvmTest` fails if a method on the list is renamed.
