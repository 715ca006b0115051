# A full backup of a lost history passed for the latest

- **Found by** seed 295 of `SeededBackupTest`.
- **How it showed.** A full backup has commits that the follower never got, and every disk is then put back without `--disk-restored`. A restore with no `--until` gave that backup, though the folder had the history that took its place. If those commits were unsettled, that took no wrong clock.
- **Cause.** It has the highest version, as one has that was taken after the follower stopped. A first fix told the two apart by their times.
- **Fix.** The follower lists the full backups, and then catches up. Those that are still ahead are lost, and it stores their checksums in the last file's header. A restore passes them over. If over five are lost and the folder has changed since, it may refuse to choose.
- **Cost.** The follower reads the start of each full backup once a second. Up to 25 bytes of the header, which 0.6.0 ignores.
- **Tests.** `RestorePlanTest.norIsOneUnderAFastClock`. `SeededBackupTest` now checks the latest point under wrong clocks too.
- **What no reader can tell.** If no follower of this release has run since the disks went back, the files are those of a history that was never lost. `RestorePlanTest.norIsOneThatNoFollowerHasSeen` is expected to fail.
