# The epoch went down after folders were put back

**Found by** an independent test of repairs.

**How it showed.** Two of three folders were started with `--disk-restored`. The third had the newest log and became the leader, and the next epoch was lower than one that clients had seen.

**Cause.** Only the restored processes knew that the next epoch must come from the clock. They neither stored that nor told anyone.

**Fix.** They begin an [era](h4-two-histories-share-their-counters.md), which is part of the term, so every leader knows it.

**Test.** `ErasTest.theEpochRisesWhoeverLeadsAndWhicheverClockIsWrong`.
