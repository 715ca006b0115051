# A majority of undeclared copies overruled a restored disk that was newer

**How it showed.** Seed 114501000002202 failed on 0f6ed912. Four of five disks were put back, three of them without `--disk-restored`, and the fifth seat was declared lost. The cluster went on from the three, and so without a commit that the fourth held. It kept the fourth's files as a fork.

**Cause.** Disks that are not known to be old were taken to hold every commit whenever they made a majority. The restored disk usually exposes older ones, since it remembers what they acknowledged. But it notes that only now and then, so it cannot for about the last two seconds before its copy was made.

**Fix.** Once seats are declared lost, a majority in which no disk is confirmed does not count as sound if an old disk of the same voters is ahead of all of them. The cluster then goes on from the newest disk, as it does when too few are sound. Flushing the notes with each commit would have slowed every commit, and still missed the last one.

**Cost.** In that case the declaration also waits for the old disk to be opened again.

**Limit.** If the fifth seat returns with a blank disk, nothing is declared, and the three still prevail: the commit was gone in all of 16 simulated runs. To the nodes that looks like a power cut, with one restored disk whose last entry was never committed.

**Test.** `RestartedDisksTest.aDeclarationGoesOnFromARestoredDiskThatIsAheadOfAMajorityOfUndeclaredCopies`. All eight cases lost the commit without the fix.
