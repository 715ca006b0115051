# What the fixes of 0.9.0 cost

Two comparisons ask whether the fixes slowed the wave. The release is no slower than 0.8.0, and its failovers are shorter. The fixes at the limits may cost about 4% flat out, which is less than one build varies.

## Method

Nine nodes had TLS, default settings, `--delivery auto` and three cores each of a virtual machine with 32 AMD EPYC cores. The driver had the other five, and ran `twinlog bench wave` with two million devices.
The two builds took turns, the older first, three times each. Each build used its own driver, and each measurement had a new cluster. A cell lists every run, in order.
No answer was wrong, and no call failed. The host's steal is summed over all cores, in whole seconds, and is never subtracted.

## The release against 0.8.0

This takes the fixes and the work on speed together. 0.8.0 is eb7f3f58. The first two tables are of c4e6a1c8, and the other two of cc66e348, on another machine of the same kind. Commits after those were not timed.

| `--find-max --seconds 20` | 0.8.0 | 0.9.0 |
| --- | --- | --- |
| Highest rate with p99 within 10 ms | 369,472; 399,018; 369,760 | 403,990; 404,217; 415,336 |
| p99 at that rate in memory, ms | 8.8, 8.3, 8.7 | 9.2, 8.3, 8.5 |
| p99 at that rate on disk | 26.4, 25.8, 29.7 | 28.8, 28.4, 26.7 |
| The lowest rate that failed, thousands | 383, 413, 383 | 418, 419, 430 |
| Flat out, before the search, thousands | 440, 475, 506 | 465, 481, 512 |
| Its p99, ms | 26.4, 24.6, 21.0 | 26.8, 33.5, 24.1 |
| Steal | **10**, 0, 0 | 1, 0, 0 |

The median is 9% higher. The ranges do not overlap, but they are only 1% apart, and the search stops within 4%. The host may have held back the first run of 0.8.0.
A search begins flat out, which warms the cluster. So it does not overturn [the worse p99 of a new cluster at a fixed 400,000](tail-at-peak.md#this-release-against-080), which was not measured again.

| `--peak --seconds 10` | 0.8.0 | 0.9.0 |
| --- | --- | --- |
| Commits a second | 515,186; 517,746; 629,435 | 608,880; 546,899; 553,517 |
| p99 in memory, ms | 22.8, 20.1, 22.5 | **25.4, 22.9, 23.9** |
| p99 on disk | 41.8, 39.5, 41.6 | **43.6, 43.8, 41.8** |
| The slowest call | 48, 40, 36 | 42, 62, 46 |
| The busiest node's processor time for a commit, µs | 5.45, 5.04, 4.79 | 4.79, 5.28, 5.08 |
| The median node's | 2.11, 2.07, 1.98 | **2.14, 2.14, 2.16** |
| Steal | 1, 0, 0 | 1, 0, 0 |

The rates are level: 0.9.0's all lie within 0.8.0's range. Its p99 in memory is 1 to 3 ms longer in each pair, and a follower spends about 3% more on a commit. Neither was traced.

| `--rate 60000 --seconds 20` | 0.8.0 | 0.9.0 |
| --- | --- | --- |
| p50 in memory, ms | 2.2, 2.0, 2.1 | 2.0, 2.0, 2.0 |
| p99 in memory | 8.1, 5.8, 6.0 | 5.4, 5.4, 5.6 |
| p50 on disk | 4.5, 4.0, 4.0 | 4.0, 4.2, 3.9 |
| p99 on disk | 13.6, 10.0, 10.0 | 9.6, 10.3, 10.0 |
| The longest time with no disk commit | 17, 42, 33 | 49, 20, 20 |
| Cores used by all nine, in the second half | 4.6, 4.0, 4.0 | 3.8, 4.3, 3.8 |
| By the busiest | 1.6, 1.4, 1.4 | 1.3, 1.5, 1.3 |
| Steal | 0, 0, 0 | 0, 0, 0 |

For failovers, the lock manager was killed three times, 10 s apart from the 12th second, and restarted 2 s after each kill.

| `--rate 300000 --seconds 40` | 0.8.0 | 0.9.0 |
| --- | --- | --- |
| The slowest call, ms | 706, 535, 558 | 220, 315, 225 |
| p99 of the whole run, in memory | 556, 363, 315 | 96, 142, 102 |
| The longest time with no commit | 139, 106, 96 | 67, 107, 84 |
| The longest time with no disk commit | 201, 162, 146 | 86, 107, 101 |
| Commits in the worst second, thousands | 180, 228, 273 | 275, 298, 297 |
| Steal | 1, 1, 0 | 0, 0, 0 |

The manual's plot of failovers is the third run of 0.9.0.

## The fixes at the limits, by themselves

3927fb3f is the end of the work on speed. d9e6911e follows the fixes at the limits, which include checksums in the memtables, shared lists of leases and smaller segments of the log. Steal was at most 1 s in a run.

| | 3927fb3f | d9e6911e |
| --- | --- | --- |
| Flat out, commits a second | 506,604; 569,843; 604,171 | 490,178; 544,656; 582,703 |
| Its p99, ms | 25.4, 23.9, 18.8 | 25.2, 24.5, 23.8 |
| At 60,000: p99 in memory | 6.5, 5.6, 5.5 | 5.6, 5.5, 5.7 |
| At 60,000: p99 on disk | 10.9, 9.3, 9.2 | 10.0, 9.9, 12.0 |
| At 60,000: the longest time with no disk commit | 16, 18, 15 | **38, 38, 51** |

The later build was 3 to 4% slower flat out in each pair, but each build's own runs differ by 19%, so three pairs do not settle it.
Its longest time with no disk commit was two to three times as long, and the cause was not traced. In the comparison above, 0.8.0 had such pauses too, and 0.9.0 in one run of three.

## The figures that these replace

The manual gave these for 0.8.0, from [other days' runs](spikes.md).

| | 0.8.0 |
| --- | --- |
| Highest rate with p99 within 10 ms, thousands a second | 372, 421, 341 |
| Flat out | 486, 471, 577, with a p99 of 23 to 27 ms |
| The slowest call in three kills at 300,000 a second, ms | 1,064, 653, 612 |
| The longest time with no commit then | 132, 114, 109 |
| p50 and p99 at 60,000 | 2.2 and 6.2 ms in memory; 4.5 and 10.3 ms on disk |
| Cores used at that rate | 4.6 by all nine, and 1.5 by the lock manager |

One of those searches ended above every one of 0.9.0's, which is a reason not to make much of the 9%. 0.8.0's highest rate and failovers were level with 0.7.0's.
Three zones, the more uneven shape, 32 shared cores and the plot of p99 against the rate were not measured again.
