# A seat that was replaced while dead caused a failover when it returned

**Found by** an independent test of changes of seats.

**Cause.** The restarted disk was in doubt until it had caught up, and no leader feeds a node without a seat. It took that for being stuck, and asked everyone for a new term.

**Fix.** A node that has no seat and hears of a leader is not stuck (`VoteFence.review`).

**Cost.** None.

**Test.** `RemovedSeatsTest.aSeatThatWasReplacedWhileDeadReturnsWithoutAFailover`.
