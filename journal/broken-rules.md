# Safety rules that no seed pinned

The random seeds missed four broken rules, and any change to a message or a timer changes what a seed does. So each is held by a scripted case.
Each rule was broken in turn, and the scripted tests were run.

| broken rule | fails |
| --- | --- |
| Ten seconds of refused connections count as a death | Five cases of `DeathsTest` |
| No fence on terms | `OldDiskTest.witnessesLeaveTheTermOfALeaderThatTheOldDiskCannotHear` |
| A witness counts before it has flushed the fence | Nothing did. Now `OldDiskTest.aWitnessCountsOnlyOnceItHasFlushedTheFence` |
| A disk with no tally takes part once a majority has flushed its boot | Fifteen cases of `OldDiskTest` |
| No key latch in a crowded leaf | `TableAccessTest.workersAppendToOneTreeTogetherAfterTheyHaveMetOnce` |
| No key latch for reads alone | Nothing in that class did. Now `TableAccessTest.inALeafThatIsLatchedByKeyEveryUseOfAKeyExcludesItsWriters` |
