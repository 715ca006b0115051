# The tail at peak: profiles in the start cache

This follows [the spikes that end the search](spikes.md). Nine nodes of three cores ran the wave with TLS on two million devices, and shared one machine of 32 AMD EPYC cores with the driver.
[Where the time goes](where-the-time-goes.md#the-wave-at-its-peak-on-one-machine) has the tables from before and after.

## Result

**All three targets are missed:** 600,000 a second within 10 ms, 750,000 flat out, and 12 ms for disk commits. What was kept makes a cold node quick sooner, and a warm one no quicker. No call failed, and no answer was wrong.

The kept build took turns with the commit before it, **once each**. One build varies by a quarter, so these are leads.

| | before | with profiles |
| --- | --- | --- |
| Flat out for 18 s after loading, thousands a second; in the first second | 509; 222 | 542; 334 |
| p99 at 400,000 a second after that, ms | 39 | 7.6 |
| p99 in the first 3 s after loading, at 300,000 | 519 | 138 |
| The slowest call in three kills at 300,000 | 1,849 | 372 |
| Three zones 1 ms apart, at 60,000 for 8 s: p50 / p99; p99 on disk | 6.0 / 14.1; 23 | 5.6 / 10.6; 29 |
| The highest rate within 10 ms, thousands | Not run | 452 |

The only comparison of three runs each was of a build that also had a new rule for the compilers' priority, which was then dropped. **It shows no certain gain in the search.**

| thousands a second, on another host | eb7f3f58 | profiles and that rule |
| --- | --- | --- |
| The highest rate within 10 ms | 339, 314, 413 | 315, 387, 429 |
| Flat out, 3 to 6 s after loading | 418, 429, 491 | 550, 477, 510 |
| p99 of the first rate tried, ms | 28, 31, 18 | 41, 25, 130 |

## The plan, and why it changed

The plan was to publish disk commits without stopping the workers. A trial build first counted those stops, and timed each batch of calls. It then changed one setting every 2 s, in a shuffled order, on a warm cluster at 400,000 a second.
Each row is the median of five turns, and the host withheld next to nothing. The trial builds are not in this history.

| | p50 / p99, ms | the five turns' p99 | disk commits, p50 / p99 | µs a call on the lock manager |
| --- | --- | --- | --- | --- |
| As it was: 67 stops a second | 3.1 / 7.5 | 6 to 16 | 14.7 / 27 | 6.16 |
| 230 more stops, of 0.1 ms each | 3.2 / 7.9 | 7 to 8 | 14.7 / 26 | 6.25 |
| A disk beat of at most 4 ms, not 16, and spare followers fed a quarter as often | 3.3 / 8.7 | 7 to 22 | 8.4 / 21 | 6.45 |
| A disk beat of at most 1 ms | 3.5 / 8.3 | 6 to 111 | 6.7 / 19 | 6.61 |
| Four small entries in flight, 0.6 ms apart | 2.8 / 6.8 | 7 | 13.9 / 25 | 6.29 |
| 16 calls loaded at once, not 64 | 3.1 / 7.4 | 6 to 9 | 14.6 / 24 | 6.11 |
| Compilers and other slow threads under the idle policy | 3.1 / 7.4 | 5 to 8 | 14.3 / 27 | 6.06 |
| The same, with slices of 100 ms for them and for the calls | 3.1 / 7.2 | 6 to 8 | 14.3 / 25 | 6.10 |
| The threads that run calls at nice -20 | 3.1 / 6.0 | 6 to 8 | 15.2 / 25 | 6.05 |
| Those at a real-time priority | 2.9 / 5.3 | 5 to 7 | 15.4 / 26 | 6.10 |
| The disk tables are being compared | 3.2 / 8.3 | 8 to 9 | 14.9 / 27 | 6.02 |
| The same in pages an eighth as large, evenly spaced | 3.3 / 9.1 | 8 to 13 | 15.1 / 27 | 6.29 |

**The stops are not the cause.** All of them together kept the workers out for 6 ms a second, and the loop waited 4.5 ms a second for them. Four times as many cost 1.5% and 0.4 ms, so removing them would gain about 0.4% and 0.1 ms.
Readers take no latch on a disk row, so a publish that stops nobody would need one on every admission, or a second copy of the rows and a grace period. That is a poor trade on the commit path, and **it was not built**.

**A warm cluster is far better than the search finds.** Flat out, the same cluster made 219,000, 318,000 and 361,000 in its first seconds after loading, and over 600,000 after 20 s. The search takes its ceiling from the fourth to the sixth.
Meanwhile the optimising compilers ran for 8% of a core, and waited for one for 53%. So the work went to the compilers.

## The changes

1. **The start cache holds the profiles of a loaded node.** Its training run already had three real nodes with TLS. It now gives them the heirs' made-up traffic, with relays, for a million calls or 20 s.
   A method with a saved profile skips the slow code that gathers one. It has also seen takeovers, releases and small disk commits, which a cluster that is being filled has not.
2. **Such a method is optimised after 512 calls**, not 2,048.
3. **Dropped: the compilers have their priority whenever the calls' threads are 90% full.** The old rule also wanted a whole compiler waiting for two periods, and took the priority back once they ran less than a quarter of the time. It seldom held for two periods in a row. The new one has one threshold for five, and no state.
   It is the commit "Give the compilers their priority whenever the cores are full". One search with it failed at 479,000, 416,000 and 362,000 in a row. A compiler's own turns may keep the threads full, but that was not traced, and the first rates fail without it too.

None touches the commit path. A wrong profile costs a trap and a second compilation, as a profile of the node's own does, and the cache still holds no machine code.

Each row below is one cluster, flat out from the end of loading, then at a fixed rate for 12 s, and then flat out again. Rates are in thousands. The three groups are of different hosts, and one host's runs differ by about a tenth.

| cache with profiles; calls until optimised; tuner; inlining | the first three seconds | the fixed rate: p99 of the median second, and of the run, ms | flat out after that |
| --- | --- | --- | --- |
| No; 2,048; old; ours | 219, 318, 361 | | 500 over 22 s |
| Yes; 2,048; old; ours | 361, 501, 545 | | 576 over 22 s |
| *At 520* | | | |
| No; 2,048; old; ours | 257, 378, 322 | 134, 404 | 565 |
| Yes; 256; old; ours | 431, 554, 514 | 50, 185 | 570 |
| Yes; 2,048; old; ours, with compact object headers | 314, 386, 369 | 44, 140 | 552 |
| Yes; 2,048; old; Java's, with compact headers | 267, 414, 236 | 13, 26 | 636 |
| The same after 256 calls | 181, 395, 558 | 11, 46 | 626 |
| The same with no quick code first; and compiled at the start | 190, 366, 537; 320, 481, 257 | 45, 235; 23, 113 | 596; 553 |
| *At 490* | | | |
| No; 2,048; old; ours | 151, 266, 329 | 15, 55 | 508 |
| No; 2,048; new; ours | 278, 327, 335 | 55, 68 | 567 |
| Yes; 2,048; new; Java's | 200, 306, 443 | 46, 148 | 553 |
| Yes; 512; new; Java's | 362, 330, 423 | 8.9, 9.3 | 605 |
| Yes; 2,048; never lowered; Java's | 204, 189, 332 | 18, 139 | 590 |
| No; 2,048; never lowered; Java's | 90, 418, 564 | 72, 174 | 534 |
| Yes; 2,048; new; Java's, with compact headers | 262, 406, 165 | 23, 133 | 546 |
| Yes; 2,048; new; Java's, with the calls' threads always at nice -10 | 327, 399, 453 | 870, 1,066 | 551 |

So the cache's own gain is in the first seconds. The tuner's is the compilers' backlog: at the end they waited for 11 to 15% of a core, against 92%. Single runs do not separate the gains in rate any better.

### What they cost

- **A node's start takes more processor time**: 3.4 to 3.9 s until it is ready, against 2.5 to 2.8, and 6.6 to 6.8 s by five seconds later, against 4.3 to 4.7. That was one seat on three crowded cores, three times each, against eb7f3f58.
  It was ready after 1.9 s, against 1.6 to 1.9, and held about 12 MB more. A restart of five of nine was not timed, and nor was the peak memory of a full node.
- The cache has 77 MB, not 61. Making it takes 7 to 20 s longer, in every build of a checkout too, and its heap may grow to 1 GiB.
- The container image has no cache, and gains nothing. Only a real JVM shows that: compare `twinlog bench measure peak --seconds 20` in an unpacked release before and after `scripts/make-start-cache`.

## What was not kept

| trial | why |
| --- | --- |
| Java's own limits on inlining, which gained about 5% | Seven of twelve followers that were sampled peaked at 1,808 to 1,870 MB, and none of four without them passed 1,640. [The budget](bugs/f4-less-room-for-tables.md) has no such room |
| Compact object headers | No gain showed |
| A higher priority for the calls' threads | The best gain in p99 of a warm cluster. But it needs a privilege, and near the limit it starves the compilers and the disk's threads. Raising it only below 90% was not tried |
| A shorter disk beat | It takes 7% of the lock manager, and still misses 12 ms |
| More and smaller entries | 0.7 ms for 2% of the lock manager, which is about even |

**Wrong guesses.** That the pages of a comparison hurt by their length: smaller ones were worse. That long slices would keep a compiler from a busy core: they changed nothing.

## What stands in the way

1. **A call still costs the lock manager about 5 µs flat out.** 750,000 a second need 3.9, and 600,000 within 10 ms about 4.2. The profile is as flat as it was: running calls 55%, of which a quarter is loading ahead; sockets and TLS 25%; the loop 7%.
   One cluster that had Java's inlining and its own profiles reached 3.95 µs and 735,000 after 30 s, on a kind host.
2. **Compiled code is still thrown away.** In a log of three nodes with the cache, one to three optimised methods a second met a branch for the first time, even 20 s into the wave. `PerMethodTrapLimit=1` was not tried with the cache.
3. **A batch of disk commits costs the lock manager about 0.8 ms**, by the rows above. A third is its own flush, a quarter its sends to five or six followers, and a seventh the write of its tables. A p99 of 12 ms needs no beat, and a shorter tail than the 19 ms that remained without one, whose cause was not traced.

## This release against 0.8.0

[A later comparison](what-the-fixes-cost.md) has the failovers that were lost here, and the manual now gives its figures.

This compares 0.9.0's fixes and speed work together, up to the commit "List the changes for lossy zones, cold rows and the start cache", with 0.8.0 (eb7f3f58). It does not separate what the fixes cost from what the speed work gains.
The two took turns on one machine, three times each, set up as above. Each measurement had a new cluster, and a cell lists the runs in order.

**At a fixed 400,000 a second for 20 s, 0.9.0's p99 was worse in two runs of three**, and its p50 slightly better in all. The host withheld next to nothing, so it does not explain that, and the cause was not traced. No run of either release held 10 ms.

| | 0.8.0 | 0.9.0 |
| --- | --- | --- |
| p50 in memory, ms | 3.74, 3.47, 3.49 | 3.38, 3.38, 3.31 |
| p99 in memory | 15.5, 14.3, 11.9 | 12.3, **24.7, 50.8** |
| The slowest call | 45, 57, 39 | 57, **185, 164** |
| p50 on disk | 17.2, 16.3, 16.5 | 15.8, 15.9, 15.8 |
| p99 on disk | 35.5, 34.3, 32.1 | 32.7, **58.4, 67.6** |
| Wrong answers and failed calls | None | None |
| The host's steal over all cores, whole seconds | 1, 0, 0 | 0, 0, 0 |

**The slowest call in three kills was not compared.** The wave ran at 300,000 a second for 45 s, and lock managers were killed 10 s apart from its 20th second. Each run was given 85 s in all, which was too little.
Five of the six were cut off in the final checks, before they reported, so their slowest calls, wrong answers and failed calls are unknown. The rate in each second survived.

| | 0.8.0 | 0.9.0 |
| --- | --- | --- |
| The slowest call, ms | Lost in all three | Lost, lost, 215 |
| The longest time with no commit, ms | Lost in all three | Lost, lost, 78 |
| Commits in the worst second, thousands | 153, 281, 119 | 274, 269, 297 |
| The host's steal over all cores, whole seconds | 26, 0, 0 | 1, 0, 0 |

The one run that reported had no wrong answer and no failed call. It was also the smoothest of the six, so 215 ms is probably a best case, and the manual keeps 0.8.0's figure. The first run of 0.8.0 still had a p99 of 676 ms in its last second.

**The return after a power cut was not measured**: no time was left for it.
