# A watch from a cluster's very start got a needless gap

- **Found by** an independent test of watches.
- **How it showed.** A disk watch from version 0.0 or 1.0 got a gap, though the change log had every commit.
- **Cause.** The log begins at a version a little above 1.0. A watch of one table from 0.0 did not ask it at all.
- **Fix.** A log that began before the first disk commit serves every earlier version, unless a watched name has had another table.
- **Cost.** None.
- **Test.** `ChangeLogTest.aWatchFromTheVeryStartHasNoGapWhileTheLogHasEveryCommit`
