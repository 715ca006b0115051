# A cluster whose disks were mostly blank named no way out

**Found by** an independent test of damaged disks, and by `DiskCombinationsTest`.

**How it showed.** With two of three disks blank or set aside, the last seat said for ever that it "checks with the other seats that its disk has forgotten nothing", or that the disk log had no leader.

**Cause.** Only a disk that was known to be old asked whether enough disks were left to elect anyone.

**Fix.** Every seat names the blank disks, a restore and `twinlog recover`, once even the absent seats could not make a majority (`DiskWaits`).

**Cost.** None.

**Test.** `DiskCombinationsTest`.
