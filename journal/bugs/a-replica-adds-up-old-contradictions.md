# A replica stopped for two reports that were far apart

- **Found by** a review, and then shown in the simulator.
- **How it showed.** A replica was told once of [another history](a-replica-mixes-two-histories.md), and was then cut off. It exited at the first such report after the cut, though one report may be late or from a deposed node.
- **Cause.** The time of the first report was kept until something fed the replica.
- **Fix.** After 3.2 s without a report, the count starts again.
- **Test.** `RestoredFoldersTest.aReplicaDoesNotStopForTwoReportsThatAreFarApart`
- **Cost.** A replica of a lost history whose sources are mostly silent exits later. It is not ready meanwhile.
