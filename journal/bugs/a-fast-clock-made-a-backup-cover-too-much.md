# A fast clock made a backup cover a time that it lacked

- **Found by** an independent test of the backups.
- **How it showed.** The follower stopped while the lock manager's clock was an hour fast. A later restore to the present gave 1 row of 101.
- **Cause.** That one clock said how far the backup reached.
- **Fix.** It reaches the earlier of that time and the follower's own. If both are fast, the folder equals that of a sound run an hour later, so nothing could tell.
- **Cost.** If the follower's clock is slow, a time after the last commit is refused for that much longer.
- **Test.** `BackupFollowerTest`
