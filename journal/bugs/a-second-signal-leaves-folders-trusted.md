# A stop that is forced by a second signal leaves a majority of folders trusted (open)

**Found by** an independent test of planned stops, on real processes at b256ce1f.

**How it shows.** Of three nodes, one is stopped, and the next by a second signal. All then commit on new machines. Started on the folders that they left, the first two read a balance of 100 where it is 250, and acknowledge a write.

**Cause.** Only a node that `StopGuard` lets go [parks its count](folders-left-on-the-old-machines.md). The second signal goes round that.

**A possible fix, not tried.** Park in `SeatedNode.handOver` if the guard still waits. That widens [the wait for every seat](a-restart-in-an-outage-waits-for-every-seat.md), so the two must be settled together.

**Test.** `OldMachinesTest.foldersThatWereLeftAfterASecondSignalWaitToo`, which is expected to fail.
