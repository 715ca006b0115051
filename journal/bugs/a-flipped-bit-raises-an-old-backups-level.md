# One flipped bit turned a backup's level 4 into 5

- **Found by** a review.
- **How it showed.** In a unit test. The rows were right, but 0.5.0 could not open the restored folder.
- **Cause.** The first line of level 4 has no checksum, since 0.5.0 must read it.
- **Fix.** The node also names the level in an empty file of the checkpoint, whose part has a checksum. That overrules a plain first line, and earlier releases ignore it.
- **Cost.** About 30 bytes.
- **Test.** `RestoreTest.aFlippedBitDoesNotRaiseLevelFour`
- **What no reader can tell.** A backup that an earlier node served has no such file. With the flip, it has the very bytes that the command of 0.5.0 writes if the level rises during its backup, and that file must restore at level 5. `RestoreTest.norInABackupThatAnEarlierReleaseServed` is expected to fail.
