# Dropped columns, and kept rows of dropped tables, were in later backups

**Found by** an independent test of rights.

**How it showed.** A backup that was taken after a drop had the values in plain bytes.

**Cause.** A backup is a copy of the store's files. A dropped column's values stay in their rows, and a keyed request's record keeps the rows that it returned.

**Fix.** The node rewrites those rows in its copy for the backup, and merges the files that hold them, which takes older forms of a row too (`BackupTables.redact`). The live tables are left alone.

**Test.** `BackupTest.aBackupHoldsNothingThatWasDropped`.

**Cost.** Each backup of a table with a dropped column writes that table anew, on the serving node's disk.

**What is left.** If the disk has less than three times the table's size free, the node logs a warning and leaves the values in. A result that waits for its client, or a commit that is not yet settled, is copied as it is.
