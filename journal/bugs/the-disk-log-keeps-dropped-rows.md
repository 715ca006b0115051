# The disk log kept a dropped table's rows

- **Found by** a review.
- **How it showed.** They could be found in the files of `log/` until 512 MiB of later writes had the log cut. No request or backup gave them.
- **Cause.** The log keeps its last entries for seats that are behind, whatever they hold.
- **Fix.** Half a minute after a drop, `LogEraser` flushes the tables. Half a minute later, or once every seat has acknowledged that place, it cuts the log there. The store then blanks its redo log and rewrites its files. A mark in the store carries the task over a restart.
- **Cost.** At most once a minute, and only after a drop of a table or index: a flush of each store, 4 MiB written ahead of the next disk commit, and a copy of the log's last half minute. A read replica that is further behind, or a disk that is put back to before the cut, needs a copy of the tables. And `recover` can no longer rebuild a young cluster from its log alone.
- **Tests.** `DropsAndBackupsTest.theDiskLogLosesADroppedTablesRowsOnceEverySeatHasPassedTheDrop`, `DroppedTableTest.noFileOfTheLogKeepsAnEntryThatWasCut`
- **Still open.** [Drops from before the upgrade](a-drop-before-the-upgrade-stays-in-the-log.md).
