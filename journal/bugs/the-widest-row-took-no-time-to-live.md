# A row of 256 columns took no time to live

- **Found by** an independent test of the backups.
- **How it showed.** Its put, import and restore were refused as too large.
- **Cause.** The hidden column counted towards the limit.
- **Fix.** It no longer counts, in a step or when a column is added.
- **Test.** `TableRestoreTest.theWidestRowKeepsItsTimeToLive`
