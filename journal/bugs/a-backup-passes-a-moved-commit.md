# A backup or a watch passed a writer's version without its commit

- **Found by** asking whether a commit that a reset moves to the end of its epoch can give anybody a wrong answer.
- **How it showed.** In the simulator a writer was told 1.13, and all power went before the commit was settled. A read of the change log up to 1.13 then came back empty, and said that it was complete.
  A watch that was filling a gap reported 1.13 before the change. A continuous backup would have stored that claim, so until its next poll `restore --until 1.13` would have left the write out.
- **Cause.** The bound was taken before the reset, and applied to the versions after it.
- **Fix.** The change log records the position up to which an epoch's order is sure. A node extends any bound beyond that to the last moved commit. A restore then sees that commit, and refuses the version with the two points that it can give.
- **Cost.** Each disk commit carries the memory log's position, in up to five bytes.
- **Tests.** `ChangeLogTest.aBackupThatReachesAWritersVersionHasItsCommitThoughAResetHasMovedThat` and the one after it.
