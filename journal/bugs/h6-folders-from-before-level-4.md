# Folders from before level 4 went back without an era

**Found by** an independent test of consensus, on real processes at 5181495a.

**How it showed.** Snapshots were taken at level 3. The level rose, a column was dropped and added, and all folders were put back with `--disk-restored`. A running client read 0 where the row held 500.

**Cause.** The level went back with the folders, and the entry that makes the schema's revision jump needs level 4. For the same reason `seats lost` began no era during an upgrade.

**Fix.** A leader that awaits an era raises the level to 4 first, if every seat that answers can follow. That also turns away a lost seat of 0.4.0, which knows no eras and could stop the cluster.

**Tests.** In `RestoredInAnUpgradeTest`: `aRunningClientForgetsTheSchemaThoughTheFoldersAreFromBeforeTheUpgrade` and `theEpochRisesPastThatOfALostSeat`.

**Cost.** After such a repair there is no way back to 0.4.0, and absent seats and replicas must be upgraded before they return.
