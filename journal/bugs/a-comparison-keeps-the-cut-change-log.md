# The change log keeps what was cut while the seats are compared

**Open.**

- **Found by** an independent test that replaced rows at 10 MB a second on three nodes.
- **How it shows.** `tables/` grew from 1.4 to 2.5 GiB for over a minute, with 30 MB of rows. On one node, which compares nothing, it did not.
  At 300 writes a second, [18 GB of tables](../the-users-case.md#large-disk-tables) grew by under 0.7 GiB during comparisons.
- **Cause.** It was inferred, and not traced. A comparison holds a snapshot, which needs the whole change log of its moment. `Reclaimer` does nothing meanwhile, so later segments too go only when RocksDB happens to merge them.
- **Tried.** Nothing. Merging the later segments would leave the snapshot's own. Those could go if a comparison read the change log first, from a snapshot of its own.
- **Test.** `ColumnFamiliesTest.aSegmentThatNoSnapshotSeesLeavesTheFilesWhenItIsCut`, which is expected to fail.
