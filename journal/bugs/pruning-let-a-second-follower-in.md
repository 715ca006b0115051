# Pruning let a second follower into the folder

- **Found by** an independent test of the backups.
- **How it showed.** A clean-up by age deleted `.lock`. A second follower then replaced the first one's files.
- **Cause.** The lock was written once and never looked at again.
- **Fix.** Each append rewrites it, after checking that it is still the locked file. If not, the follower locks a new one or ends. It reads the folder again if its last file has changed, replaces no file, and goes on counting if all were deleted.
- **Test.** `RestorePlanTest.aFollowerStopsIfItsLockWasDeletedAndAnotherHasCome`, `SeededBackupTest`
