# An older release restores the commits of a later level

**Open**, for a follower of the earlier release. Found by an independent test of the operator's tools.

**How it shows.** A continuous backup runs on through an upgrade. The earlier release can restore that folder, although it refuses a full backup of the new level. It serves the right rows, beside internal tables that it does not know.

**Cause.** Files of changes have no level, and an earlier follower or restore cannot be changed.

**What is fixed.** Before this release's follower saves a commit of a later level, it adds a full backup of that level, with no gap. An earlier release reads the start of each, and so refuses the folder. A restore that repeats commits also marks its data folder for this release.

**Weighed.** A node could give an earlier follower a gap where the level rose, so that it takes a new full backup. No point between the two could then be restored, which is a loss where this is none.

**Test.** `ContinuousBackupTest` and `BackupTablesTest`. `SiteUpgradeTest.aFollowerOfRelease08SavesNoCommitOfALaterLevel` is expected to fail.
