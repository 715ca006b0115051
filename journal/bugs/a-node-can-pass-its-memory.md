# A node with everything at its limit can pass its memory

- **State:** partly fixed.
- **Found by:** reviews of [the default in a container](n17-the-default-memory-takes-the-whole-container.md), [the maps of leases](n-each-worker-keeps-a-map-of-leases.md) and [long keys on disk](n11-long-disk-keys-pass-the-memory.md).
- **How it showed:** With no setting, in a container of exactly 1 or 2 GiB, nearly full tables left only the slack in the process's share. The sum for the heap left out the workers' maps of leases, the reserves for other credentials and the threads of HTTP watches.
- **Fix:** The maps of leases are bounded, and large calls go by [the heap that is really free](one-allocation-ends-a-full-node.md). In a new cluster, the tables too leave an eighth of the container free.
  A folder that a node began empty has a mark, and only such a node declares the lower limit. It can still hold tables of the old size, and raises its limit to that of any other seat. So an older cluster keeps its limit even while every seat is replaced.
- **Cost:** A new cluster with no setting has 145 MiB for tables in 1 GiB, and 1,006 in 2 GiB, where it had 268 and 1,251.
- **Tests:** `FullHouseTest` now fills the tables, the reserves and the maps. `UnequalMemoryTest.cautiousSeatsKeepTheTablesSmall`, `theyTakeUpTheLimitOfAnOlderClusterThoughTheyReplaceEverySeat`, `DataFolderTest` and `MemoryBudgetTest`. No real container was tried.

## Measured

One real node of `1g` had TLS, 16 workers, 900 wide tables, full memory tables, 124,000 leases, 36,000 clients and 40,000 watches, and then 15 s of the crowd. Each row is one run on eight crowded cores.

| connections | live heap before the crowd, MiB | most resident, MiB |
| --- | --- | --- |
| 9,600 of the binary protocol | 190 | 942 |
| 6,200, and 2,800 HTTP watches | 197 | 922 |

The figures for the heap include 11 MiB of holes that the collector leaves, and its JVM was told of 32 cores. The limit on open files allowed no more HTTP watches. At about 11 KB each, 8,700 would bring the heap to about 230.

## Tried in vain

- A default of seven eighths for everybody made upgraded nodes too small for their tables.
- Maps of leases outside the heap were judged on paper. They would have come out of the tables' room, so tables that had fitted might not.
- Giving an upgraded or restored cluster the lower limit whenever its tables are below it was judged on paper. Tables are small off peak, and empty after a restore. At the next wave the cluster would refuse a fifth of the rows that it used to hold in 2 GiB, and nearly half in 1 GiB,
  to avoid a kill that no run has shown. A backup does not say which limit its cluster had.

## What is left

- An upgraded or restored cluster keeps the thin margin: about 80 MiB for the kernel's sockets and buffers, which nothing counts. `MemoryBudgetTest.soDoThoseOfAnUpgradedOne` is expected to fail.
- An older cluster whose folders have all been replaced gets the lower limit if all its seats then restart at once.
- A merge holds one file's index, which long keys that compress well could make large. That was not measured.
