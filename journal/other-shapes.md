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
