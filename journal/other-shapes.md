# Other shapes against 0.5.0

The wave's gains must not make other loads slower. This entry compares `bench shapes` on both releases.

**Method.** Both builds ran at once on the same eight cores of a crowded machine, under the same driver, with 100,000 items. Rates mean little there. The figure is the nodes' processor time for a transaction, from each thread's own count, without the compilers.

## Seed 5517

This shape has leased, linked rows and reads a disk row in each call. It had taken [27 to 42% more CPU](call-path.md#the-path-is-bound-by-instructions).

The guess was that workers which steal calls fight over the leases' rows. That was wrong: after 24 s of warming up, the two builds took 6.03 and 5.95 µs.
The excess showed only in short rounds that each load their tables again, and mostly in the threads that read the disk.

In 0.5.0 a load fetched each key before it wrote it, and so left its rows in the cache. The filter of absent keys now [grows with its table](bulk-disk-work.md), which spares those fetches. So every loaded row was cold at its first read.

A write to a table that has a filter now enters the cache, while that is under a quarter full. Bulk loads had that limit already, so they still push nothing out. Followers seldom have filters, and pay nothing.

| one node, three rounds of 4 s | 0.5.0, µs | this build, µs | of which reading the disk |
| --- | --- | --- | --- |
| Before | 4.78, 4.27, 5.35 | 4.98, 4.97, 6.07 | 0.41, 0.42, 0.50 |
| After | 4.40, 4.60, 4.54 | 4.19, 4.77, 4.14 | 0.01 at most |

The excess in these runs was 4 to 16%, and never the 42% of the earlier ones. The third round before the change ran under a profiler.
`DiskReadsTest.rowsThatWereLoadedAreReadFromACacheThatHasRoomForThem` missed on all of its 20,000 rows without the change.

## Shapes that contend for a latch

Five new seeds showed a second loss. It was worst where every call adds to one of a few counters (9301, 9302), or to an index of ten values (9305).
In a profile of 9301, running the calls took about as long as in 0.5.0. Loading rows ahead took twice as long, and spinning on latches nearly four times.

A worker that has spun for 60 µs leaves its batch, and loads it again after a sleep. A batch [loads 64 calls together](call-path.md), where 0.5.0 loaded 16, so each such wait wasted four times as much.

Four variants ran at once, for two rounds of 8 s. The figures are µs for a transaction.

| | 9301 | 9302 | kept |
| --- | --- | --- | --- |
| As it was | 24.3, 29.3 | 17.2, 19.0 | |
| A wasted load halves the number of calls loaded together, and a used one raises it | 24.0, 26.7 | 17.0, 18.3 | yes |
| That, and each spin in vain doubles the next sleep, up to 1 ms | 22.0, 19.6 | 12.5, 15.3 | yes, up to 0.48 ms, for the sake of p99 |
| The first, and no worker on the loop's thread | 32.1, 25.2 | 16.8, 24.0 | no. It was one line, and has no commit |

The longer sleep gains most where a latch's holder loses its processor, so a quiet machine will show less of both the loss and the gain.

**These shapes still take more CPU than on 0.5.0.** Each ratio is from one run of 6 s on one node. The later build has other changes too.

| this build over 0.5.0 | 9301 | 9302 | 9303 | 9304 | 9305 | `one-key` | `plain` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| CPU before | 1.41 | 1.50 | 1.15 | 1.18 | 1.22 | | |
| CPU after | 1.12 | 1.17 | 1.02 | 1.30, and 1.08 in a second run | 1.05 | 1.06 | 0.98 |
| Rate before | 0.95 | 0.79 | 1.02 | 1.04 | 0.85 | | |
| Rate after | 1.71 | 1.04 | 0.91 | 0.89, and 1.02 | 1.02 | 0.97 | 1.10 |

In the second run of 9304, spinning was 3.6% of the node against 1.2%.

## More seats

Three seats ran nine shapes flat out, before the changes for latches. The machine's load was three times its cores.
The workers and loops of all nodes took 0.90 to 1.06 times the CPU of 0.5.0 in the seven runs that gave a count. The rates were 0.71 to 1.20 times, with 9301, `ordered` and 9302 lowest.

Five seats ran at 10,000 a second after those changes, once. All nodes took 90 µs against 94 for 9303. For 9302, the first after a cold start, they took 100 against 75, and reached only 8,000 a second against 9,800.
Ten nodes were still compiling on eight cores, so that needs a quiet machine.
