# A full backup of 0.6.0 cannot prove its last commits

- **Found by** a review.
- **How it showed.** In a unit test. Every disk is put back unflagged, a node of 0.6.0 serves a full backup before its first new commit is settled, and the folder has no other full backup that fits. A restore into the lost history then has that commit.
- **Cause.** Such a file only counts its unsettled commits, and their rows are already merged into its tables.
- **Open.** Refusing all such files would refuse most folders that 0.6.0 began under load. Comparing rows could show that a skipped commit is missing, but not that another is there.
- **Test.** `RestorePlanTest.aFullBackupOfTheLastReleaseIsNotMixedWithAnotherHistory`, expected to fail
