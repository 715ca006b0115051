# A replica does not follow a restore to a lower feature level

**Open.** Found by an independent test of disks, copies and eras.

**How it shows.** Every seat goes back to a snapshot of level 5, and is held there. A replica that has seen level 6 finds no node to feed it until it is restarted.

**Cause.** A process's level never falls, and the seats drop its messages unread.

**Options.** A seat could answer with its highest level, so that the replica exits and says why. That cannot help seats of 0.6.0, and has not been tried.

**Test.** `OldDiskTest.aReplicaFollowsARestoreToALowerLevel`, which is expected to fail.
