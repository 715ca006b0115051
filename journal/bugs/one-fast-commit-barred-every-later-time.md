# One commit under a fast clock barred every later time

- **Found by** an independent test of the backups.
- **How it showed.** A restore to a time was refused for a year, though the commit's file had been pruned.
- **Cause.** Each header handed the latest time so far on to the next.
- **Fix.** It hands on no time that the follower's own clock has not reached.
- **Test.** `RestorePlanTest.aFastClockIsForgottenWithItsFile`
