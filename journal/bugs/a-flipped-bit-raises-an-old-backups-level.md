# One flipped bit turns a backup's level 4 into 5

- **Found by** a review.
- **How it showed.** In a unit test. The rows are right, but 0.5.0 cannot open the restored folder.
- **Cause.** The first line of level 4 has no checksum, since 0.5.0 must read it.
- **Open.** The command of 0.5.0 writes the very same bytes if the level rises during its backup, and that file must restore at level 5. The flip from 4 to 6 is refused, since such a backup would have a position in the change log.
- **Test.** `RestoreTest.aFlippedBitDoesNotRaiseLevelFour`, expected to fail
