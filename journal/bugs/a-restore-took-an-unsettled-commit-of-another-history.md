# A restore mixed in a commit of another history

- **Found by** an independent test of the backups.
- **How it showed.** Disks were put back, and a full backup was taken just after the first new commit. A restore into the lost history had that commit in place of one of its own.
- **Cause.** A full backup only counted its unsettled commits, and the restore skipped so many.
- **Fix.** It stores a checksum of each, which must match the commit that is skipped. One of 0.6.0 has none, and is [checked by its rows](an-old-full-backup-cannot-prove-its-history.md).
- **Cost.** About five bytes for each such commit.
- **Test.** `RestorePlanTest.aFullBackupWithAnUnsettledCommitOfAnotherHistoryIsPassedOver`, `SeededBackupTest`
