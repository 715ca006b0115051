# A follower of 0.6.0 exited at its first gap after the upgrade

- **Found by** an independent test of the upgrade.
- **How it showed.** At feature level 6 it took a full backup, and exited with "is of a newer release". So did each restart.
- **Cause.** It copies the level from the node's status into the file's first line, and cannot read that line itself.
- **Fix.** The new command begins a backup with an action of its own. While the old one holds a checkpoint, its connection is told level 5. The true level is the name of an empty file in the checkpoint, which a restore of 0.6.0 takes for a damaged table, so that it still refuses the data.
- **Cost.** One more request for each backup. That refusal speaks of damage, and names `feature-level-6-needs-a-newer-release.sst`. A node without room no longer lets the old command take dropped values out of level 6 tables.
- **Tests.** `BackupSourceTest.theCommandOfTheLastReleaseIsToldALevelThatItCanRead`, `RestoreTest.aBackupByTheLastReleasesCommandKeepsItsNodesLevel`
