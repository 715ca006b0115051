# A table that 0.6.0 dropped stayed in the disk log

- **Found by** an independent test of [the erasing of dropped rows](the-disk-log-keeps-dropped-rows.md).
- **How it showed.** After the upgrade its rows stayed in `log/` until the next drop, or until later writes had the log cut. No request or backup gave them.
- **Cause.** 0.6.0 left no mark of the drop for `LogEraser`.
- **Fix.** The mark also says that the work is done. With no mark, a node erases if its schema has an id that is not in use.
- **Cost.** One cut of the log that may be needless: after a rebuild or an era, and after each start below level 6.
- **Test.** `DropsAndBackupsTest.theDiskLogLosesWhatTheLastReleaseDropped`
