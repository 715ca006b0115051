# A trim hides where a primary went back

**Fixed.** Found by an independent test of the trim.

**How it showed.** The primary's disks went back, its trail was trimmed past that point, and only then did the standby get `start --discard`. The standby's entries of the lost commits stayed unmarked.

**Cause.** `start` [finds the loss by the primary's last note](a-standby-keeps-entries-of-lost-commits.md) from before it, and the trim had deleted that.

**Fix.** The commit that trims also notes in the site's record where the trail ended in each epoch: the last version, and a fingerprint of each note that a reset had moved. `start` goes by that if no row is left.
A trim could instead have waited, as a revocation does, until the link had found the standby caught up. But it would then need a running link, and a standby that has stopped at a gap would keep the primary from freeing its disk.

**Cost.** Some 16 bytes in the record for each trimmed epoch, up to the latest 450. A cluster that was never paired stores nothing.

**Test.** `StandbysTrailTest.aNewCopyMarksTheEntriesOfJustTheCommitsThatThePrimaryHasLost`.
