# A stream of large commits can keep a read replica copying

**A limit**, which [the manual](../../docs/consensus.md) states. Found by a review of [the fix for seats](large-entries-outrun-a-joiner.md).

**How it shows.** With nearly full tables, large commits come faster than a replica's link carries them. It is not ready until they slow down, and says that it is copying.

**Why it stays.** Either the source keeps the backlog, which has no bound, or commits wait for the replica, which they must never do.

**Test.** `LargeEntriesTest.ifTheyComeFasterItHoldsUpNoCommitAndIsReadyOnceTheySlowDown`
