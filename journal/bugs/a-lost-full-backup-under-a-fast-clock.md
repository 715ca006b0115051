# A full backup of a lost history can pass for the latest

- **Found by** seed 295 of `SeededBackupTest`.
- **How it shows.** A full backup has commits that the follower never got, and every disk is then put back without `--disk-restored`. A restore with no `--until` gives that backup, though the folder has the history that took its place. With `--until` it is right.
- **Cause.** It has the highest version, as one has that was taken after the follower stopped.
- **Fix.** It is refused if the follower has seen the cluster at a later time: `RestorePlanTest.aFullBackupThatAQuietClusterHasLostIsNotTheLatest`.
- **Open** if a wrong clock makes it the latest by time too. The files' dates would tell, but a copy loses them, and sound copies would then be refused.
- **Test.** `RestorePlanTest.norIsOneUnderAFastClock`, expected to fail
