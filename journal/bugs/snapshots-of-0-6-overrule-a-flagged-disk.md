# Snapshots from before the upgrade overruled a flagged disk

**Found by** an independent test of disks, copies and eras.

**How it showed.** Three folders went back to snapshots of 0.6.0, the newest with `--disk-restored`. A balance of 250 read 100, and a revoked token worked.

**Cause.** [The flag](older-copies-overrule-a-restored-disk.md) was told only at feature level 6, and the level comes from the folders.

**Fix.** It is told whenever every node in earshot can follow that level.

**Cost.** None.

**Test.** `DiskCombinationsTest.norDoesAFlaggedCopyFromBeforeTheUpgrade`.
