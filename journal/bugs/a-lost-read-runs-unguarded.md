# A read or a transaction that a node died under ran unguarded on the next

- **Found by:** a review of [the guards on the heap](n-one-call-takes-a-majority.md).
- **How it showed:** A read that ended or froze one node went to the next, and could take the majority. So could the next attempt of an interactive transaction.
- **Cause:** They start over as new calls, and only writes that were sent again were held back.
- **Fix:** The client marks such calls (`Suspicion`). The mark is a *first sent* with the present session, which nodes of 0.6.0 read too. Work that a lock manager left unanswered waits like a write. A heavy read that any other seat left waits until that seat is heard again unharmed, or another is spare.
- **Test:** `HeapGuardsTest.aHeavyReadThatAFollowerWasLostUnderWaitsUntilANodeIsSpare`, `aHeavyReadThatALockManagerDiedUnderWaitsToo` and `aHeavyTransactionUnderLocksThatALockManagerDiedUnderWaitsToo`.
- **Cost:** After a short silence, a read of over 4 MiB takes up to half a second longer. If one of three seats dies under it and is not back by its deadline, it gets `timed_out`. The same read as a new call runs at once. The fix is partly in the client, so clients need this release.
- **Failed attempt:** Waiting 200 ms and then trusting the status missed a frozen node. It also held a slow read back for good while a seat was away.
