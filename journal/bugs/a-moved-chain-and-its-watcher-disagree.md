# After a reset, a chain's writers and its watcher had versions that did not compare

**Fixed for disk tables. Open for the memory tables that a mixed chain writes.**

- **Found by** a check of recorded histories, with 20 resets in 70 s.
- **How it showed.** A reset moved several writes of one [busy row](../busy-disk-rows.md). Their writers got bounds and fencing tokens, which rose from write to write. A live watcher already had their exact versions, which rose too. But a writer's token could be below the version that the watcher had for the write before, and its bound was above the one for the write after. No row or change was wrong or lost.
- **Cause.** A chain's writers wait until the disk log has recorded their versions. Its watchers did not. Without chains a reset could move only a row's last write, so no two such versions ever met.
- **Fix.** A publish says whether its commit is of a chain. The watches of the disk tables that it writes stay before that entry, as those of a slow client do, until the memory log says that it is settled. The lock manager tells that in a record of its own, so a replica and a seat with a slow disk learn it too. After a reset those watches get the rest from the change log.
- **Cost.** Such changes come one flush later, and wait while the disks hang. Watches of other tables do not.
- **Test.** `ChainedCommitsTest.watchersGetEachWriteOnceAndUnderItsWritersVersion` and `aChainOnHungDisksHoldsUpNoWatchOfAnotherTable`. Without the fix the first fails for a reset and a power cut, and the second fails too.

## What is open

A watcher of a *memory* table still gets a mixed chain's changes at once. If a reset then moves the chain, the versions that this watcher had do not compare with the writers' bounds and tokens. That reset has erased the rows, and the watcher is told so.
Holding that watch back would let a hung disk delay every later change of its table, such as the takeover of a device. `aWatcherOfAMemoryTableGetsVersionsAboveThoseOfTheEarlierWriters` is expected to fail.
