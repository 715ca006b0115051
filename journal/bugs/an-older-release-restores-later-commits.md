# An older release restores the commits of a later level

**Open.** Found by an independent test of the operator's tools.

**How it shows.** A continuous backup runs on through an upgrade. The earlier release can restore that folder, although it refuses a full backup of the new level. It serves the right rows, beside internal tables that it does not know.
This release marks such a folder with the level of the full backup, so the earlier one opens that too.

**Cause.** Files of changes have no level, and an earlier follower or restore cannot be changed.

**Weighed.** A node could give an earlier follower a gap where the level rose, so that it takes a new full backup. No point between the two could then be restored, which is a loss where this is none.

**What to do.** After an upgrade, start `backup --follow` in a new folder.

**Test.** `BackupTablesTest.aRestoreMarksItsFolderForTheCommitsThatItRepeats`, which is expected to fail.
