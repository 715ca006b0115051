# Two programs in one transaction stopped the nodes

- **Found by:** an independent test of load.
- **How it showed:** Threads ran two programs in one `transact`, each a get that follows a reference. The lock manager exited within a second, and the resent call stopped the next one.
- **Cause:** Steps are numbered from zero again after each check. The look-ahead kept the rows of both programs under one number, and read one table's row with the other's columns. It ran outside the catch that guards a run.
- **Fix:** Each hint knows its part of the program, and only one part's references are followed ahead. An exception in the look-ahead is logged, and that worker goes on without it.
- **Test:** `RunsTest.twoProgramsOfOneTransactionEachFollowAReference`
