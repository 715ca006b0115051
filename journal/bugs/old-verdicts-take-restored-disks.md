# Old verdicts took the disks of a majority that was restored

- **Found by** an independent test of the core.
- **How it showed.** Two of three seats had each been rebuilt by `verify`, at different times. Both then went back to good snapshots from before, with `--disk-restored`. Both gave up their disks, and nothing committed. The status named no command.
- **Cause.** The intact seat remembers the verdicts on their former disk ids for good, and `DiskSide.review` obeyed a verdict before it looked at a restore.
- **Fix.** If the seat has voted with another disk since the verdict, the disk is barred as an old copy, and not given up. If it then goes on at the operator's word, it first marks its tables as suspect (`Provenance`).
  The node [withholds](../disputes.md) all disk tables, and asks for a full comparison. That either clears them, or finds the wrong row again.
- **Options that lost.**
  - Only passing over the verdict would serve the wrong row again if the snapshot holds it. Nothing shows when the row went wrong.
  - Carrying the flag over to the emptied disk would let a majority of empty disks go on by themselves, with no tables.
- **Cost.** One full comparison after such a restore, during which those seats serve no disk table.
- **Tests.** `DivergenceTest.oldVerdictsLeaveTheDisksOfARestoredMajority` and `DisputeTest.aRestoredDiskThatHoldsTheWrongRowAgainNeverServesIt`.
