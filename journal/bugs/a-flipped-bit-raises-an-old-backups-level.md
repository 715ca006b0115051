# One flipped bit turned a backup's level 4 into 5

- **Found by** a review.
- **How it showed.** In a unit test. The rows were right, but 0.5.0 could not open the restored folder. With level 7, one bit would also have turned a plain 5 into 7, and so skipped the steps that lead there.
- **Cause.** The first line of a backup by 0.5.0's command has no checksum. With the flip, it has the very bytes that this command writes if the level rises during its backup, so refusing it would refuse a sound file.
- **Fix.** That line no longer has a say. Every older backup is opened at level 6, the lowest at which a cluster runs, and only a checksummed line or the checkpoint's own mark raises that. A plain line above level 6 is refused, since no release wrote one.
- **Cost.** None. No release before 0.7.0 opens a folder that this one has restored.
- **Tests.** `RestoreTest.aFirstLineWithoutAChecksumHasNoSayInTheLevel` and `noFlippedBitInTheFirstLineGivesAnotherLevel`
