# A new backup credential read a dropped column's values

- **Found by** an independent test of the limits.
- **How it showed.** A credential with `backup:*`, made after the drop, got them from the change log for a day.
- **Cause.** A backup's rows are checksummed, so they were not redacted.
- **Fix.** A page with such values is a gap, unless a follower of the caller's had begun by then. No report can put a follower further back.
- **Cost.** An old copy of a folder that is continued after such a drop takes a new full backup.
- **Test.** `DropsAndBackupsTest.aDroppedColumnsValuesGoOnlyToABackupThatHadBegun`
