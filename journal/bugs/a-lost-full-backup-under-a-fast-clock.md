# A restore gave a lost history

- **Found by** seed 295 of `SeededBackupTest`.
- **How it showed.** A full backup has commits that the follower never got, and every disk is then put back without `--disk-restored`. A restore with no `--until` gave that backup, though the folder had the history that took its place.
  The mirror image did the same: if the follower stopped before the disks went back, a full backup of the new history was passed over for the lost changes.
- **Cause.** Such files equal those of a single history whose follower stopped early. `RestorePlan.latest` chose by versions, and then by clocks.
- **Earlier fixes.** The first compared times. The second had the follower mark up to six lost backups in a header, and still went by the clocks where it had not run since. Neither saw a backup whose version was below the end of the changes.
- **Fix.** The follower lists the full backups, catches up, and stores that list (`SeenFulls`). Its changes are newer than all on the list. Any other full backup must lie on the changes, or the restore refuses and names both choices. The rules about clocks and the marks in the header are gone.
- **Cost.** A full backup that was taken after the follower stopped must be named. A restore reads one file of changes for each full backup that is not on the list, as all are in a folder that only 0.7.0 has written.
- **Tests.** In `RestorePlanTest`: `noClockDecidesAboutAFullBackupThatNoFollowerHasSeen`, `theChangesMayBeTheLostHistoryThoughTheirVersionsAreHigher` and `aCopyWhoseChangesAreOlderThanItsListOfFullBackupsDoesNotTrustTheList`.
