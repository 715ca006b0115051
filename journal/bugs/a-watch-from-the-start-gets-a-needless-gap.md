# A watch from a cluster's very start got a needless gap

- **Found by** an independent test of watches.
- **How it showed.** A disk watch from version 0.0 or 1.0 got a gap, though the change log had every commit.
- **Cause.** The log begins at a version a little above 1.0. A watch of one table from 0.0 did not ask it at all.
- **Fix.** A log that began before the first disk commit serves every earlier version, unless a watched name has had another table.
- **Cost.** None.
- **Test.** `ChangeLogTest.aWatchFromTheVeryStartHasNoGapWhileTheLogHasEveryCommit`
- **Still open.** After a reset, an HTTP watch from 1.0 whose prefix names several columns gets a gap, since no node gives the names of that time. Taking the oldest stored ones was tried, and gave later names to old changes where 0.6.0 had forgotten some. `ChangeLogTest.norDoesOneWhosePrefixNamesSeveralColumns` is expected to fail.
