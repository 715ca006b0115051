# A watch from a cluster's very start got a needless gap

- **Found by** an independent test of watches.
- **How it showed.** A disk watch from version 0.0 or 1.0 got a gap, though the change log had every commit.
- **Cause.** The log begins at a version a little above 1.0. A watch of one table from 0.0 did not ask it at all.
- **Fix.** A log that began before the first disk commit serves every earlier version, unless a watched name has had another table.
- **Cost.** None.
- **Test.** `ChangeLogTest.aWatchFromTheVeryStartHasNoGapWhileTheLogHasEveryCommit`

## A prefix of several columns

- **How it showed.** After a reset, an HTTP watch from 1.0 whose prefix named several columns still got a gap, since no node gave the names of that time.
- **Cause.** `FormerTables` knows columns only from the first commit on. Taking the oldest stored ones for any earlier version was tried, and gave later names to old changes where 0.6.0 had forgotten some.
- **Fix.** The [stored version of the migration](a-watch-from-before-the-migration.md) shows whether any table was made below feature level 7. If none was, and the log has every commit, a version before the first commit has that commit's names.
  So it has in an older cluster whose former definitions take 128 KiB or less. Beside such a log, 0.6.0 forgot one only past 512 KiB, and none takes 384 KiB.
- **Still open.** A cluster that began below level 7, and has replaced more than that, keeps the gap for as long as its change log has its first commit. Its stored names may be later ones if 0.6.0 forgot some, and `FormerTables` cannot tell. The log's first commit could, but nothing reads it for that.
- **Tests.** `ChangeLogTest.norDoesOneWhosePrefixNamesSeveralColumns` and `evenIfTheClusterBeganAtLevel6`, and `orBoth`, which is expected to fail.
