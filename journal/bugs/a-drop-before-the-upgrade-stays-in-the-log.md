# A table that 0.6.0 dropped stays in the disk log

- **Found by** an independent test of [the erasing of dropped rows](the-disk-log-keeps-dropped-rows.md).
- **How it shows.** After the upgrade its rows stay in `log/` until the next drop, or until later writes have the log cut. No request or backup gives them.
- **Cause.** 0.6.0 left no mark of the drop for `LogEraser`.
- **Open.** Not yet tried: erase once when the feature level reaches 6.
- **Test.** `DropsAndBackupsTest.theDiskLogLosesWhatTheLastReleaseDropped`, expected to fail
