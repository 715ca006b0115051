# A missing last file went unnoticed after a gap

- **Found by** an independent test of the backups.
- **How it showed.** The restore succeeded without 1,000 saved rows.
- **Cause.** Only a file that was full got the mark that another follows.
- **Fix.** Every new file marks the one before, and a follower that starts makes up for a mark that a crash or 0.6.0 left out.
- **Test.** `RestorePlanTest.aMissingLastFileIsNoticedAfterAGap`
