# A restored cluster showed no backup's age

- **Found by** an independent test of the backups, as a lead.
- **How it showed.** After a restore from a cluster's first backup the age was NaN, so no alert would ever fire.
- **Cause.** A backup had only the times of those before it.
- **Fix.** It has its own.
- **Test.** `BackupTest.aBackupTakenUnderWritesFoundsANewClusterAtOnePoint`
