# recover passed over a whole log

- **Found by** an independent test of repairs.
- **How it showed.** After one bad bit in the log's `CURRENT`, `recover` exited with 0 and the cluster had no tables.
- **Cause.** An empty log stood in for one that could not be opened, and the tables are flushed only every 24 MiB.
- **Fix.** `recover` refuses, says how far the tables reach, and names the folder to move away in order to go on without it. It does not mend such a log.
- **Test.** `SetAsideTest.recoverUsesTheTablesAloneOnlyOnceAnUnreadableLogIsMovedAway`
- **Cost.** One more step for the operator in that case.
