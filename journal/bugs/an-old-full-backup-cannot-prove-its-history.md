# A full backup of 0.6.0 was mixed with another history

- **Found by** a review.
- **How it showed.** In a unit test. Every disk is put back unflagged, a node of 0.6.0 serves a full backup before its first new commit is settled, and the folder has no other full backup that fits. A restore into the lost history then had that commit.
- **Cause.** Such a file only counts its unsettled commits, and their rows are already merged into its tables.
- **Fix.** The restore refuses it if the folder's histories part within those commits, unless the follower began the wanted one from it. It also refuses it unless its tables have every row and definition that the skipped commits leave.
- **What that left.** Suppose that no follower saw the second history, and that its commits left all that the skipped ones did, and one row more. The rows then prove nothing. Refusing every such file would have refused most folders that 0.6.0 began under load.
- **Second fix.** Disks that go back begin a new epoch. So if the backup's last settled commit, its own epoch and the skipped commits are all of one epoch, there was only one history. Otherwise it is passed over, or refused, and can be restored by itself. That leaves out only a backup that was taken within the first unsettled commits after a reset.
- **Cost.** One look-up for each row of those commits.
- **Tests.** In `RestorePlanTest`: `aFullBackupOfTheLastReleaseIsNotMixedWithAnotherHistory` and `aFullBackupThatOnlyCountsItsCommitsIsNotTrustedAcrossAReset`. In `BackupTablesTest`: `aBackupThatOnlyCountsItsLastCommitsMustHaveWhatTheyWrote` and `andNoResetMayLieBeforeThem`.
