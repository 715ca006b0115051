# `--disk-restored` began no era if the last one was ahead of the clocks

**Found by** an independent test of the operator's tools.

**How it showed.** All folders went back to snapshots, with the flag. The epoch rose by one, and a token that had been revoked since worked with no `credentials confirm`. It took an earlier era with `--epoch-above`, or clocks that were now slow.

**Cause.** The era's number came from the epoch in the tables, which are seldom flushed. The log held a later one, so the new term did not outrank it.

**Fix.** The epochs in a node's log count among those that it has known, which an era must pass on every seat (`DiskReplica.review`).

**Cost.** None.

**Test.** `ErasTest.anEraOutranksOneThatIsAheadOfTheClocksAndOnlyInTheLogs`.
