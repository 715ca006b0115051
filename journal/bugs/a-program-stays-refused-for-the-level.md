# A prepared program stayed refused for the feature level

- **Found by** an independent test of the clients and watches.
- **How it showed.** After a plain restart, a follower refused descending and filtered scans for good, with "finish the upgrade". So did a cluster whose upgrade had finished.
- **Cause.** New memory tables had level 0 until the next pass, and workers could reach them before. A prepared program kept its failure for as long as the schema stayed.
- **Fix.** The level is set whenever the workers are let in, and a failure is kept only for its level. A client that knows the level takes a read elsewhere if a node that lags refuses it. The quarantine has no such window: `Integrity` sets it within the calls that clear or copy the tables.
- **Cost.** None.
- **Test.** In `RisingLevelTest`: `aPreparedProgramThatWasRefusedForTheLevelRunsOnceThatHasRisen` and `newTablesKnowTheLevelBeforeAnyWorkerGetsToThem`.
