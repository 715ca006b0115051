# A new watch repeated a commit that a reset had moved

- **How it showed.** In the simulator, a watch got a disk change, and all power went before that commit was settled. A new watch from the change's version got it again, at the end of the epoch.
- **Cause.** Only the memory log knew the commit's first position. An open watch drops repeats by their disk index, but a new one has only a version.
- **Fix.** Commits settle in order. So if one has kept a version at or after the watch's start, all that moved came later, and they are delivered. Otherwise nobody can tell, and the watch gets a gap before its reset.
- **Cost.** One more read of the change log, and that gap. It is likely for a watch that is opened anew across a crash under disk writes.
- **Still open.** The gap, which `ChangeLogTest.norDoesItGetAGap` shows. Two cures were considered and not built. Holding changes back until they are settled delays each by 20 ms and a flush, and replicas do not learn of settlement.
  Positions whose low bits count the publishes would delay nothing, but they change every position and lease id.
- **Test.** `ChangeLogTest.aNewWatchDoesNotRepeatACommitThatAResetMoved`

**Resets with no gap.** A reset alone tells the watcher of a disk table that it missed nothing. That was false for a watch from version 0.0 after the first epoch, and for one whose client saw an epoch used again. Both now get a gap first.
The tests are `ChangeLogTest.aWatchFromVersionZeroIsToldThatItMissesEarlierEpochs` and `TwoHistoriesTest.aWatchOfAnOlderTableIsToldOfTheResetThoughTheEpochIsTheSame`.
