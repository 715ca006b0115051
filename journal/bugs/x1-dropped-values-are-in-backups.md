# Dropped columns, and kept rows of dropped tables, were in later backups

**Found by** an independent test of rights.

**How it showed.** A backup that was taken after a drop had the values in plain bytes.

**Cause.** A backup is a copy of the store's files. A dropped column's values stay in their rows, and a keyed request's record keeps the rows that it returned. So do results that wait for their client, and commits that are not yet settled.

**Fix.** The node rewrites those rows in its copy for the backup, and merges the files that hold them, which takes older forms of a row too (`BackupTables.redact`). First it settles the copy's commits, as a restore would, and deletes its results, which no client can ask the new cluster for.
A node without the room only marks the copy. The command then does the same work beside its draft, before the file gets its name.
The command of 0.4.0 does not know the mark, and left the values in. So the new one asks by an action of its own, and a node without the room refuses the old action.

**Tests.** `BackupTest.aBackupHoldsNothingThatWasDropped`, `BackupTablesTest` and `BackupSourceTest.aNodeWithoutRoomLeavesDroppedValuesOnlyToACallerThatTakesThemOut`. Both commands were also run against a node on a nearly full file system.

**Cost.** Each backup merges the newest files, and writes anew each table with a dropped column. If the command has to, it needs about twice the backup's size, and a backup of 400 MB took 9 s and not 4. The command of 0.4.0 makes no backup if every node lacks the room, and says what to do.
