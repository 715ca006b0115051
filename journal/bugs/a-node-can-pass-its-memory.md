# A node with everything at its limit can pass its memory

- **State:** open.
- **Found by:** reviews of [the default in a container](n17-the-default-memory-takes-the-whole-container.md), [the maps of leases](n-each-worker-keeps-a-map-of-leases.md) and [long keys on disk](n11-long-disk-keys-pass-the-memory.md).
- **How it shows:** With no setting, in a container of exactly 1 or 2 GiB, nearly full tables leave no margin. No node has been seen to end of that, or of the rest of this.
- **Cause:** The default is then the whole limit. The sum for the heap leaves out the workers' maps of leases, the reserves for other credentials and the threads of HTTP watches. A merge holds one file's index, which long keys that compress well could make large.
- **What was tried:** A default of seven eighths of the limit made upgraded nodes too small for their tables. The index of a merge was not measured. What the heap's sum leaves out now counts when a large call is [let through](a-heavy-crowd-once-filled-the-heap.md), since that goes by the heap that is really free.
- **What a fix needs:** A lower default that applies only to new clusters, and maps of leases outside the heap.
- **Test:** `MemoryBudgetTest.theDefaultLeavesSomeOfItsContainerFree` shows the first, and is expected to fail.
