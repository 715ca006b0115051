# A majority of undeclared copies overruled a restored disk that was newer

**Found by** seed 114501000002202, and then by an independent test of old disks.

**How it showed.** Four of five disks were put back, three of them without `--disk-restored`. The cluster went on from the three, and so without a commit that the fourth held. If the fifth seat had returned blank, the fourth also deleted its files.

**Cause.** Disks that are not known to be old were taken to hold every commit whenever they made a majority. The restored disk usually exposes older ones, since it remembers what they acknowledged. But it notes that only now and then, so it cannot for about the last two seconds before its copy was made.
A first fix applied only after `seats lost`, only with no confirmed disk at all, and only among equal voters.

**Fix.** A majority does not count as sound if an old disk is ahead of all of it, and the disks in reach could elect that one (`RecoveryQuorum.oldDisksAhead`). That takes the flag, which reports carry [among nodes of 0.7.0](snapshots-of-0-6-overrule-a-flagged-disk.md), or a declaration. Waiting for the flag stopped an intact majority in seed 1189.
The majority still prevails if it has stayed up, or if confirmed disks overlap every majority, or disks that saw a later start of the old one do. One confirmed disk is not enough: it may have been cut off before the commit. An old disk that was ahead and is rebuilt after all keeps its files.
Flushing the notes with each commit would have slowed every commit, and still missed the last one.

**Cost.** After a power cut, one restored disk whose last entry was never committed now begins an era.

**Test.** `DiskCombinationsTest` tries 370 mixtures of disks on three and five seats. Without the fix, 15 of them lost the commit. Also `RestartedDisksTest.aDeclarationGoesOnFromARestoredDiskThatIsAheadOfAMajorityOfUndeclaredCopies`.
