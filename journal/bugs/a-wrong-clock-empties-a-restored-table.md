# A wrong wall clock emptied a restored table

- **Found by** an independent reading of [the fix for rows that lived too long](restored-rows-live-too-long.md).
- **How it showed.** On real processes, 100 rows had an hour to live, and `backup --follow` ran with a clock two hours ahead. `restore --table` reported 100 rows, and 1.5 s later none was left. With a right clock all stayed.
  A full backup did the same if its node's clock had jumped since the last commit.
- **Cause.** The restore added a difference of wall times to the last commit's expiry time. The two readings could be of different machines.
- **Fix.** A full backup and each file of changes record the cluster's own expiry time, from the node's last note. A wall clock now only places `--until TIME` between two such readings.
- **Cost.** Six bytes in each page and header. Notes come ten times a second, so rows may live 0.1 s longer.
- **Tests.** `RestorePlanTest.aWallClockThatJumpsDoesNotAgeThem` and the one after it.

## The same clock made a backup claim too much

The follower also dated the end of its file by its own clock. After it had stopped, a restore to a later time succeeded and lacked a row from before that time. With a right clock it was refused.
The follower now takes the lock manager's time from the answer to each report, and adds its own steady time to that. The build cannot move a process's clock, so this was checked only on real processes, with a preloaded library.
