# After a reset, a chain's writers and its watcher had versions that did not compare

- **Found by** a check of recorded histories, with 20 resets in 70 s.
- **How it showed.** A reset moved several writes of one [busy row](../busy-disk-rows.md). Their writers got bounds and fencing tokens, which rose from write to write. A live watcher already had their exact versions, which rose too. But a writer's token could be below the version that the watcher had for the write before, and its bound was above the one for the write after. No row or change was wrong or lost.
- **Cause.** A chain's writers wait until the disk log has recorded their versions. Its watchers did not. Without chains a reset could move only a row's last write, so no two such versions ever met.
- **Fix.** A publish says whether its commit is of a chain. A watch that has a change in it stays before that entry, as that of a slow client does, until the memory log says that it is settled (`HeldWatches`). The lock manager tells that in a record of its own, so a replica and a seat with a slow disk learn it too.
  After a reset, a watch of a disk table gets the rest from the change log. One of a memory table gets the `Reset`.
- **Cost.** Such changes come one flush later, when their writers are answered. Watches of other rows do not wait, even in the same table.
  While the disks hang, a held watch of a disk table waits. One of a memory table gets a `Gap` after a second, and goes on from the present, so a takeover is noticed by listing the rows.
- **Tests**, in `ChainedCommitsTest`. `watchersGetEachWriteOnceAndUnderItsWritersVersion` and `aWatcherOfAMemoryTableGetsVersionsAboveThoseOfTheEarlierWriters` fail without the hold. Three others check what it must not cost, on hung disks and at a failover.

## The watches of memory tables

The first fix held only the watches of disk tables, and all of a table's. A watcher of a mixed chain's memory rows still got versions that a reset could move.
A token must lie between two positions that only the memory log knew, so no rule at the reset can mend that. These were judged on paper.

| Option | Why not, or why |
| --- | --- |
| A commit that writes a memory table passes on no locks | One line, but a busy row's mixed writers are back at one commit for each flush, which [made them late](a-busy-disk-row-makes-calls-late.md) |
| The writers of a moved mixed chain get no token | It withdraws a promise |
| Every chained write has its earliest position as its token, for everyone | Each answer, change and record of the change log needs a third number, and a plain version no longer fences |
| Reserve a position in the disk entry, and jump there | Memory writes [overrun it](../versions.md#options-that-were-not-built) while the disks hang |
| Hold the watch for as long as it takes | Hung disks would keep a takeover from its broker for good |
| **Hold the watch, and end the wait with a `Gap`** | Chosen. One rule serves both kinds of table, and the watcher of a memory table must expect gaps anyway |

The second is counted by the node, so a client that asks the other nodes gets the same answer at once. It runs only while the node proves itself current, and begins again with each lock manager, so a failover brings no gap.

That gap is an open bug, since the nodes have every change. `ChainedCommitsTest.aWatchOfAMemoryTableWouldNeedNoGapOnHungDisks` is expected to fail.
