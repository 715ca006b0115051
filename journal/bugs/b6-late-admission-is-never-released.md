# An admission that committed late was never released

An independent test with real brokers found it. It wrote a disk row, timed out on slow disks, and kept the ID.

**Cause.** The release read the row without waiting for the commit's lock, found nothing, and was done.

**Fix.** After an unknown outcome the release first takes the row's lock.

**Test.** `RegistryRowsTest.anAdmissionThatCommitsAfterItsDeadlineIsReleased`.
