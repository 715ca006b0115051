# A restore to a time gave later commits

- **Found by** an independent test of the backups.
- **How it showed.** A full backup was taken under a slow clock, after a mistaken delete. A restore to a time before the delete gave the state after it.
- **Cause.** A full backup was judged by the time of its last commit.
- **Fix.** `Timeline` turns the point into a commit first, and full backups are then chosen by version and checksum. Each file's header bounds the times in it and before it. If the clock has passed the time twice, nothing tells a slow clock from the end of a fast one, so the refusal names both versions.
- **Cost.** A restore to a time reads all files of changes that 0.6.0 wrote. After a clock was far ahead, that folder asks for a version until that file is pruned.
- **Test.** `RestorePlanTest.aFullBackupUnderASlowClockDoesNotPassForAnEarlierOne`, `aFastClockDoesNotHideTheCommitsAfterIt`, `SeededBackupTest`
