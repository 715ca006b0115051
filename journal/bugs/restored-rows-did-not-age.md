# The rows of a restored cluster had not aged

- **Found by** an independent test of the backups.
- **How it showed.** A row with 30 s to live was read after 55 s, on machines that had stayed up.
- **Cause.** Repeating commits dropped the full backup's witnesses of the time, which may be outdated, and the folder had no newer ones.
- **Fix.** The follower keeps the latest in `.clock`. A restore uses them if they are of the same history and no earlier epoch.
- **Cost.** One more call every 5 s.
- **Test.** `ContinuousBackupTest.theRowsOfARestoredClusterHaveAgedByTheTimeBetween`
