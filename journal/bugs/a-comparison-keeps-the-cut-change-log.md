# The change log keeps what was cut while the seats are compared

**Partly fixed.**

- **Found by** an independent test that replaced rows at 10 MB a second on three nodes.
- **How it shows.** `tables/` grew from 1.4 to 2.5 GiB for over a minute, with 30 MB of rows. On one node, which compares nothing, it did not.
  At 300 writes a second, [18 GB of tables](../the-users-case.md#large-disk-tables) grew by under 0.7 GiB during comparisons.
- **Cause.** It was inferred, and not traced. A comparison holds a snapshot, which needs the whole change log of its moment. `Reclaimer` did nothing meanwhile, so later segments too went only when RocksDB happens to merge them.
- **Fix.** It now merges each cut segment once while there is a snapshot, and again afterwards. So a long comparison keeps only the change log of its own moment. The case above was not run again, and was probably all of that kind.
- **What is left.** Those segments. Reading the change log first, from a snapshot of its own, would not free them, since the snapshot of the rows covers every column family.
- **Tests.** `ColumnFamiliesTest.aSegmentThatNoSnapshotSeesLeavesTheFilesWhenItIsCut`, and `soDoesOneThatIsOlderThanASnapshot`, which is expected to fail.
