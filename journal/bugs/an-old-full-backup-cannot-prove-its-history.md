# A full backup of 0.6.0 was mixed with another history

- **Found by** a review.
- **How it showed.** In a unit test. Every disk is put back unflagged, a node of 0.6.0 serves a full backup before its first new commit is settled, and the folder has no other full backup that fits. A restore into the lost history then had that commit.
- **Cause.** Such a file only counts its unsettled commits, and their rows are already merged into its tables.
- **Fix.** The restore refuses it if the folder's histories part within those commits, unless the follower began the wanted one from it. It also refuses it unless its tables have every row and definition that the skipped commits leave.
- **Cost.** One look-up for each row of those commits.
- **Tests.** `RestorePlanTest.aFullBackupOfTheLastReleaseIsNotMixedWithAnotherHistory`, `BackupTablesTest.aBackupThatOnlyCountsItsLastCommitsMustHaveWhatTheyWrote`
- **What no reader can tell.** Suppose that no follower saw the second history, and that its commits left all that the skipped ones did, and one row more. Every file is then what a single history gives in which that row is older, since 0.6.0 stores nothing on when a row was written. Refusing those would refuse most folders that 0.6.0 began under load.
