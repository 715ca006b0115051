# A bad block that was met during another seat's rebuild ended the cluster

**Found by** an independent test of damaged disks.

**How it showed.** The lock manager of three seats had one bad bit in an old log entry, or in its change log. Another seat got a new disk. The lock manager read the bad block for it and gave up its own vote, which left one voter of three, for good.

**Cause.** Only damage that a checkpoint showed waited until the others could spare the vote. Any other read that failed its checksum gave the disk up at once, whoever it was for.

**Fix.** Whatever meets the damage, a running voter that the others need keeps its vote (`DiskReplica.onFault`). It reopens its stores as after a failed write, which checks that all that was synced is there.
From then on it reads no old entries for others, lends no checkpoint, and hands the lead to a sound seat. It is rebuilt once the others can commit. Of two damaged disks only one counts on the other.
Marking the two reads that showed the bug would have left a client's read, `verify` and RocksDB's own merges with the same effect.

**Cost.** A failover at the reopening. A disk whose vote can never be spared, as in a cluster of one seat, reopens each time that the block is read.

**Test.** `FailingDisksTest.aBadOldEntryThatARebuildMeetsCostsNoVoteUntilTheRebuildHasEnded`.
