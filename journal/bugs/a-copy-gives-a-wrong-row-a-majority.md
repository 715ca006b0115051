# A copy gives a wrong disk row a majority (open)

- **Found by** a review, and then shown on real processes.
- **How it showed.** One seat of three had a wrong disk row that passed RocksDB's checksum, and that no `verify` had found. Another seat's disk was replaced, and copied that one's tables. The next `verify` outvoted the seat that was right, whose files went to `kept`.
- **Cause.** A checkpoint passes on the store's files as they are, and a copy then counts as a second witness.
- **Why no comparison can mend it.** Once one disk of three is gone, two are left, and they differ. Each has the same log, the same chained hash and sound checksums, so nothing says which is right: swap their rows, and the same state arises from a fault on the other machine.
  Refusing the copy would leave the cluster without a spare disk, and the row still served. Only a sum of each row that the writer stores with it could tell. That is a new format for every row, and rows of 0.4.0 would still lack it.
- **What is not affected.** With five seats or more, a source and its copy are no majority, and `verify` rebuilds both. From reading, a copy of the memory tables works its sum out anew, so a row that changed by itself shows at the next mark.
- **Test.** `DivergenceTest.aCopyGivesAWrongDiskRowNoMajority`, which is expected to fail.
