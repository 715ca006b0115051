# A restored cluster raised no alert about its backups

- **Found by** independent tests of the backups, on real processes.
- **How it showed.** After a restore with no backup running, no alert fired for 26 hours. Before that, a restore from a cluster's first backup fired none at all.
- **Cause.** The first fix gave each backup its own time. So the restored cluster had the old cluster's `full` age, and no `continuous` one.
- **Fix.** A restore erases both times. A cluster that was founded from a backup and has none says `backupNeeded`, and its `full` age is infinite. That fires the new `TwinlogBackupNeeded` after five minutes, and `TwinlogBackupOld` in the rules of 0.7.0.
- **Cost.** A restored copy that is never meant to be backed up has the alert too.
- **Tests.** `BackupTest.aBackupTakenUnderWritesFoundsANewClusterAtOnePoint`, and `testing/alerts-test.yml`
