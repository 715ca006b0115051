# After a planned restart during an outage, a majority waits for every seat (open)

**Found by** an independent test of planned stops, on real processes at b256ce1f. Release 0.4.0 commits.

**How it shows.** Two nodes of three are killed. The third is restarted by SIGTERM, and one of the others returns. Nothing commits, and the status blames a reboot and asks for the last seat or `seats lost`.

**Cause.** A node that stops when the memory tables are already lost [parks its count](folders-left-on-the-old-machines.md), as if it had ended the majority. That fix stays, since the bug that it ends loses commits.

**A possible fix, not tried.** Park only the node whose stop ends a working majority. It must be shown that every majority of left folders still has a parked one.

**Test.** `OldMachinesTest.aPlannedRestartDuringAnOutageLeavesAMajorityEnough`, which is expected to fail.
