# Undoing a drop by the manual lost the last commit

- **Found by** an independent test of the backups.
- **How it showed.** A restore to the version before a watch's `dropped` had 19 of 20 rows.
- **Cause.** That line carried the version of the last change.
- **Fix.** The node ends the watch with the drop's own version, which the line and `Watch.droppedAt` give.
- **Test.** `DropsAndBackupsTest.aWatchLearnsTheVersionOfItsTablesDrop`
