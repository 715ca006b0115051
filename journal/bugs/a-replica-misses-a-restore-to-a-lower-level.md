# A replica did not follow a restore to a lower feature level

**Found by** an independent test of disks, copies and eras.

**How it showed.** Every seat went back to a snapshot of an earlier level, and was held there. A replica that had seen the later level found no node to feed it until it was restarted.

**Cause.** A process's level never fell, and the seats dropped its messages unread.

**Fix.** A replica sends its pulls at level 6, which every seat reads, those of 0.7.0 too. When it is told of a later epoch it drops its tables, and so takes that message's level even if it is lower.

**Cost.** A pull cannot gain a field that level 6 lacks, except at its end.

**Test.** `OldDiskTest.aReplicaFollowsARestoreToALowerLevel`
