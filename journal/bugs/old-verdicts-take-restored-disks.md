# Old verdicts take the disks of a majority that was restored (open)

- **Found by** an independent test of the core.
- **How it showed.** Two of three seats had each been rebuilt by `verify`, at different times. Both then went back to good snapshots from before, with `--disk-restored`. Both gave up their disks, and nothing committed. The status named no command.
- **Cause.** The intact seat remembers the verdicts on their former disk ids for good, and `DiskSide.review` obeys a verdict before it looks at a restore.
- **Fix.** None was tried.
- **Test.** `DivergenceTest.oldVerdictsLeaveTheDisksOfARestoredMajority`, which is expected to fail.
