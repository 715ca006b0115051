# A copy gave a wrong row a majority

- **Found by** a review, and then shown on real processes.
- **How it showed.** One seat of three had a wrong disk row that passed RocksDB's checksum, and that no `verify` had found. Another seat's disk was replaced, and copied that one's tables. The next `verify` outvoted the seat that was right, whose files went to `kept`.
- **Cause.** A checkpoint passes on the store's files as they are, and a copy then counted as a second witness. A copy of the memory tables could break a tie in the same way.
- **Why no comparison can decide it.** The two disks that are left have the same log, the same chained hash and sound checksums. Swap their rows, and the same state arises from a fault on the other machine.
- **Fix.** A copy and its source are one witness. On a tie the table waits on every node, until a witness returns or the operator runs `verify --trust`. [Disputes](../disputes.md) has the design, and the options that lost.
- **Cost.** Two empty maps are checked for each row that a transaction touches. After a restart, a seat asks each other seat for one checksum.
- **Tests.** `DivergenceTest.aCopyGivesAWrongDiskRowNoMajority` and `DisputeTest` in the simulator, and `DivergenceTest.aWrongSeatAndItsCopyTieWithTheRightOneUntilTheOperatorNamesIt` on real processes.
