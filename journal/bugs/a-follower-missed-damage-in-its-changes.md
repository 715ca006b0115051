# A follower missed damage in its file of changes

- **Found by** an independent test of the backups.
- **How it showed.** One byte went bad. No later commit could be restored, and the backup's age stayed at seconds.
- **Cause.** The folder was read again only when a file went, shrank, or was a full backup with a new date.
- **Fix.** It is also read after a rest of a hundred times the last reading, and at least 10 s.
- **Cost.** Up to a hundredth of a thread, and of the backup disk's time.
- **Test.** `ContinuousBackupTest.aFollowerLeavesADamagedFileOfChangesBehind`
