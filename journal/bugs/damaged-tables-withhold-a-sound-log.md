# A leader with damaged tables kept its sound log from a follower

**Found by** a review.

**How it showed.** In the simulator, one of three seats was down and another behind. Disk commits never came back once the leader had found a bad block in its tables.

**Cause.** Any damage made a node refuse both checkpoints and old entries.

**Fix.** Only damage in the log store withholds the log.

**Cost.** None.

**Test.** `FailingDisksTest.aLeaderWithDamagedTablesStillFeedsAFollowerFromItsLog`
