# A trim hides where a primary went back

**Open.** Found by an independent test of the trim.

**How it shows.** The primary's disks go back, its trail is trimmed past that point, and only then does the standby get `start --discard`. The standby's entries of the lost commits stay unmarked.

**Cause.** `start` [finds the loss by the primary's last note](a-standby-keeps-entries-of-lost-commits.md) from before it, and the trim has deleted that.

**What would fix it.** A trim at a primary could wait, as a revocation does, until the link has found the standby caught up. It would then need a running link. No fix has been built.

**Test.** `StandbysTrailTest.soItDoesIfThePrimaryWasTrimmedMeanwhile`, which is expected to fail.
