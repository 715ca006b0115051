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

## Single requests

[Feature timings](../docs/feature-timings.md) still had the figures of 0.4.0. `taskset -c 0-7 ./twinlog bench features --nodes 3 --rows 100000` ran six times on 0ea3391b, on an otherwise idle virtual machine with 32 AMD EPYC cores. Later commits were not timed, and a million rows were not measured again.

Each run was limited to 120 s, and only one ended by itself. The limit stopped the other five in the last section, "The cluster", after they had printed every figure below. Two of them reported a failed command there, presumably the one that the limit's signal ended. Steal was 2.8 s in the third run, and under 0.5 s in the others.

A cell gives the range of the six runs in milliseconds, and in brackets the one run of 0.4.0.

| Memory table | Java | HTTP | Command |
| --- | --- | --- | --- |
| Load every row | 849 to 1,087 (744) | 2,130 to 2,445 (1,593) | 1,470 to 2,779 (1,435) |
| List every row | 61 to 80 (60) | 169 to 202 (170) | 885 to 941 (666) |
| Build an index | 884 to 1,067 (958) | 814 to 965 (484) | 1,010 to 1,261 (690) |
| Change columns | 4.6 to 5.8 (2.5) | 5.3 to 7.0 (4.2) | 526 to 619 (451) |
| Get a row | 0.45 to 0.57 (0.27) | 0.76 to 0.99 (0.38) | 464 to 634 (304) |
| Put a row | 0.54 to 0.64 (0.32) | 1.0 to 1.4 (0.67) | 482 to 632 (303) |
| The same with an idempotency key | 0.75 to 0.90 (0.66) | 0.91 to 1.1 (0.55) | 478 to 625 (403) |
| The same with a time to live | 0.46 to 0.57 (0.34) | 0.70 to 0.83 (0.48) | 518 to 578 (394) |
| Put 1,000 rows | 1.7 to 2.6 (1.3) | 5.9 to 8.5 (3.5) | 527 to 633 (357) |
| The same with an idempotency key | 2.7 to 3.9 (1.9) | 8.7 to 12 (8.0) | 558 to 675 (388) |
| The same with a time to live | 5.4 to 6.8 (5.0) | 9.7 to 13 (8.4) | 569 to 626 (426) |
| Scan 1,000 rows | 0.73 to 0.94 (0.43) | 2.5 to 3.6 (2.1) | 535 to 603 (402) |
| Count 1,000 rows | 0.48 to 0.64 (0.30) | 0.67 to 1.0 (0.36) | 508 to 654 (410) |
| Count every row | 7.9 to 12 (5.6) | | 522 to 610 (360) |
| Put a row, until watched | 1.8 to 2.3 (1.6) | 2.0 to 2.5 (1.8) | 2.2 to 2.6 (1.9) |

| Disk table | Java | HTTP | Command |
| --- | --- | --- | --- |
| Load every row | 940 to 1,170 (1,014) | 1,671 to 2,136 (1,770) | 2,288 to 2,818 (1,800) |
| List every row | 140 to 188 (114) | 183 to 212 (184) | 1,006 to 1,164 (775) |
| Build an index | 230 to 327 (1,114) | 205 to 243 (1,029) | 742 to 824 (1,345) |
| Change columns | 2.8 to 4.3 (2.8) | 4.3 to 5.8 (4.3) | 562 to 644 (498) |
| Get a row | 0.39 to 0.45 (0.38) | 0.57 to 0.70 (0.41) | 514 to 605 (394) |
| Put a row | 1.2 to 1.5 (1.0) | 1.4 to 1.8 (1.2) | 495 to 606 (439) |
| The same with an idempotency key | 3.0 to 4.3 (3.6) | 3.0 to 4.0 (3.8) | 522 to 651 (558) |
| The same with a time to live | 1.5 to 1.6 (1.5) | 1.4 to 1.9 (1.7) | 489 to 600 (544) |
| Put 1,000 rows | 8.4 to 11 (7.6) | 13 to 16 (11) | 532 to 678 (516) |
| The same with an idempotency key | 10 to 12 (11) | 16 to 20 (17) | 575 to 935 (673) |
| The same with a time to live | 13 to 18 (14) | 18 to 23 (19) | 569 to 701 (623) |
| Scan 1,000 rows | 6.6 to 11 (2.7) | 6.9 to 14 (4.8) | 526 to 577 (476) |
| Count 1,000 rows | 1.1 to 4.6 (2.9) | 1.3 to 1.8 (3.3) | 507 to 643 (545) |
| Count every row | 60 to 97 (105) | | 583 to 764 (595) |

0.4.0 ran on another day, and its own runs differed by up to a factor of two. So this is no alternating comparison, and it cannot say which release, if any, caused a difference. None was traced.

- **Clearly slower:** a disk scan of 1,000 rows took three times as long through Java (8.5 ms against 2.7), and twice as long over HTTP. Scans of 10 rows took 3 to 4 ms through Java, so much of it is not for each row.
- **Slower in every run, by about the old figures' spread:** in memory, gets, puts without a key or a time to live, scans, counts of 1,000 rows and changes of columns took 1.4 to 2.3 times as long in the median, through Java and HTTP. A command that gets or puts a row of a memory table took 510 to 570 ms against about 300, and one that builds its index 1,178 against 690.
- **Faster:** a disk table's index was built in a quarter of the time through Java and HTTP, and a count of 1,000 rows on disk took under half as long in the median.
