# A new watch repeated a commit that a reset had moved, and then got a gap for it

- **How it showed.** In the simulator, a watch got a disk change, and all power went before that commit was settled. A new watch from the change's version got it again, at the end of the epoch.
  The first fix gave such a watch a gap. Under load on real processes that came 33 times in 71 resets, though the change log had every commit.
- **Cause.** Only the memory log knew the commit's first position. An open watch drops repeats by their disk index, but a new one had only a version.
- **Fix.** Versions carry that index, as [cursors](../versions.md). A watch from a plain version keeps the first fix: the change log records the position up to which no moved commit can have been published, and a later start gets a gap if a moved commit changed its rows. That gap is [still open](a-plain-version-gets-a-gap-at-a-reset.md).
- **Cost.** One to five bytes in each answer, and a `cursor` field over HTTP.
- **Tests.** `CursorTest`. `CounterChecker` no longer excuses a gap, or a change from before a watch's start, in the fault runner or in `RecordedWatchesTest`.

**Resets with no gap.** A reset alone tells the watcher of a disk table that it missed nothing. That was false for a watch from version 0.0 after the first epoch, and for one whose client saw an epoch used again. Both now get a gap first.
The tests are `ChangeLogTest.aWatchFromVersionZeroIsToldThatItMissesEarlierEpochs` and `TwoHistoriesTest.aWatchOfAnOlderTableIsToldOfTheResetThoughTheEpochIsTheSame`.
