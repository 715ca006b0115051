# Restored founders did not wait for a listed seat whose name they had once seen

**Found by** an independent test of the core, on real processes.

**How it showed.** Three founders returned from snapshots from before a growth, with the present seats in `--seats`. Before the snapshots the added seats had been removed once, or an order to add them had failed.
The founders went on at once, and the intact seats were left without a seat. A balance of 250 read 100.

**Cause.** A listed seat that the folder had seen at work was [taken for a removed one](restored-founders-ignore-listed-seats.md).

**Fix.** A disk that no confirmed majority vouches for [waits for every listed seat](../restarted-disks.md), and the seats tell each other their whole lists.
Release 0.5.0 did so only for disks that were known to be old, which left founders that were restored in secret.

**Tests.** In `OldMachinesTest`: `restoredFoundersWaitForListedSeatsThatWereRemovedAndAddedAgain` and `soDoFoundersThatAreRestoredInSecret`.

**Cost.** A cluster that shrank and kept its old list has the same folders, settings and messages. So after a restart of its majority it waits for the removed seats, unless it has `--trust-disks`. Correcting the lists ends that wait, and so does `seats lost`.
