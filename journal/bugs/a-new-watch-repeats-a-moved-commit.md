# A new watch repeated a commit that a reset had moved

- **How it showed.** In the simulator, a watch got a disk change, and all power went before that commit was settled. A new watch from the change's version got it again, at the end of the epoch.
- **Cause.** Only the memory log knew the commit's first position. An open watch drops repeats by their disk index, but a new one has only a version.
- **Fix.** The change log records the position up to which no moved commit can have been published. That is the last one that was settled, or the one at which the first moved commit was submitted. A watch from there or before gets the moved changes.
  A later one gets a gap before its reset, if a moved commit changed its rows.
- **Cost.** That gap. At first it also came for other tables' commits, and for a start long before the commit was submitted.
- **Still open.** The gap that is left, which `ChangeLogTest.norDoesItGetAGap` shows. One of two recorded power cuts under load had one gap in a disk watch. [Only other positions would end it](../change-log.md#why-a-commit-can-have-two-versions).
- **Test.** `ChangeLogTest.aNewWatchDoesNotRepeatACommitThatAResetMoved`

**Resets with no gap.** A reset alone tells the watcher of a disk table that it missed nothing. That was false for a watch from version 0.0 after the first epoch, and for one whose client saw an epoch used again. Both now get a gap first.
The tests are `ChangeLogTest.aWatchFromVersionZeroIsToldThatItMissesEarlierEpochs` and `TwoHistoriesTest.aWatchOfAnOlderTableIsToldOfTheResetThoughTheEpochIsTheSame`.
