# Old disks vouched for each other

**Found by** an independent test of consensus. The manual had listed it as a limit.

**How it showed.** Two of five disks came back from snapshots on rebooted machines, while the third holder of a commit was cut off. The cluster went on without that commit, although three disks were intact.

**Cause.** A disk in doubt took its floor from any witnesses who overlap every majority. The one member of the commit's majority among them was the other old copy.

**Fix.** Each report says whether its disk is confirmed (`Vouching`), and only confirmed disks count towards the overlap. Otherwise every seat must answer, and one of them is then an intact holder.
A node of 0.4.0 does not say, and counts once it has caught up with a leader.

**Tests.** `VouchingTest.oldDisksOnRebootedMachinesDoNotVouchForEachOther`. The simulator's seeds now put back several disks at once, in secret.

**Cost.** If a majority reboots and one machine stays down, the cluster waits for it or for `twinlog seats lost`. Before, one node beyond a bare majority was enough.
