# A copy of an emptied folder restored to an old point

- **Found by** an independent test of the backups, as a lead.
- **How it showed.** In a unit test. A stopped follower's folder is emptied, so its numbers begin again at 1. In a copy that keeps the old files, a restore of everything stopped at their end, and said nothing.
- **Cause.** The highest number passed for the newest file.
- **Fix.** Each header has the latest time of all commits up to its end, and its versions. If both fall from one file to the next, the restore refuses. A running follower carries both the number and that time over an emptied folder.
- **Test.** `RestorePlanTest.aCopyOfAFolderWhoseNumbersBeganAgainIsRefused`
