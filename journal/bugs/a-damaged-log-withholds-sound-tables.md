# A leader with a damaged log withheld its sound tables

**Found by** an independent test of disks, copies and eras.

**How it showed.** Of three seats one was dead and one behind. The leader had a bad bit in an old entry, and fed the follower nothing, so nothing committed.

**Cause.** Damage in either store refused a checkpoint.

**Fix.** Only damage in the tables does.

**Cost.** None.

**Test.** `FailingDisksTest.aLeaderWithADamagedLogStillLendsItsTables`.
