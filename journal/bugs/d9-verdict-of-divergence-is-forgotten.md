# A node forgot that it differed

- **Found by** an independent test of repairs. A review found the other two ways.
- **How it showed.** `verify` said that a node "is being rebuilt", and the node later served the wrong row. That happened if it was killed or refused a write just then,
  if it rebooted while both stores refused writes, or if it or the lock manager restarted before it had fetched its verdict.
- **Cause.** Only the node itself kept the verdict, and giving up takes several writes.
- **Fix.** The node notes its disk's id in memory and in both stores, and spoils its count of flushes. The other seats remember it too, as a sighting that no log can match (`Sighting.OUTVOTED`).
  Both the node and the lock manager start that sighting, and each seat flushes it. A disk that starts against it [gives up its vote](seats-lost-pardons-an-outvoted-disk.md), and one that is in use is convicted.
- **Tests.** In `FailingDisksTest`: `aDiskThatWasFoundToDifferDoesNotForgetIt` and `theOtherSeatsRememberAVerdictThatNeverReachedItsDisk`. Also `DivergenceTest.aNodeThatMissesItsVerdictIsRebuiltAllTheSame`.
- **Cost.** No new format. A verdict on a node of 0.4.0 is [held back](verdicts-are-missed-at-level-3.md) while its process runs.
