# Old verdicts take the disks of a majority that was restored (open)

- **Found by** an independent test of the core.
- **How it showed.** Two of three seats had each been rebuilt by `verify`, at different times. Both then went back to good snapshots from before, with `--disk-restored`. Both gave up their disks, and nothing committed. The status named no command.
- **Cause.** The intact seat remembers the verdicts on their former disk ids for good, and `DiskSide.review` obeys a verdict before it looks at a restore.
- **Way out.** Start both once more with `--disk-restored`, while the intact seat runs. The emptied disks then [take their seats' votes](h3-restored-disks-that-were-rebuilt.md), and the cluster goes on from the intact one.
- **Fix.** None. Two were designed, and neither was built, since each puts a worse fault in the place of a wait.
  - Passing over a verdict on a disk that has since been replaced would serve the wrong row again if the snapshot holds it. Nothing shows when the row went wrong.
  - Carrying the flag over to the emptied disk would let a majority of empty disks go on by themselves. If the verdicts took every disk, or the intact seat were then declared lost, the cluster would start with no tables.
- **Tests.** In `DivergenceTest`, `aSecondStartAsRestoredGoesOnFromTheDiskThatNoVerdictTook` shows the way out. `oldVerdictsLeaveTheDisksOfARestoredMajority` is expected to fail.
