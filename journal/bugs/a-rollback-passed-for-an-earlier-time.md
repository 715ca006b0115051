# A restore to a time gave the state after a later rollback

- **Found by** seeds 10 and 14 of `SeededBackupTest`.
- **How it showed.** A restore to the time of the last commit before every disk was put back lacked that commit and many before it.
- **Cause.** The old disks had unsettled commits, which entered the change log after the rollback with their old times. The search took the last of them for the state at any later time.
- **Fix.** After a gap, the search counts commits only from the first that is no older than all before the gap. A time in between is refused as a gap.
- **Test.** `SeededBackupTest`
