# Restored founders did not wait for a listed seat whose name they had once seen

**Fixed for disks that are known to be old, as with `--disk-restored`.**

**Found by** an independent test of the core, on real processes.

**How it showed.** Three founders returned from snapshots from before a growth, with the present seats in `--seats`. Before the snapshots the added seats had been removed once, or an order to add them had failed.
The founders went on at once, and the intact seats were left without a seat. A balance of 250 read 100.

**Cause.** A listed seat that the folder had seen at work was [taken for a removed one](restored-founders-ignore-listed-seats.md).

**Fix.** A disk that is known to be old waits for every listed seat. While it is heard, the other seats tell it their whole lists.

**Tests.** In `OldMachinesTest`: `restoredFoundersWaitForListedSeatsThatWereRemovedAndAddedAgain`. `soDoFoundersThatAreRestoredInSecret` is expected to fail.

**Cost.** When the cluster must go on from old disks, it also waits for a removed seat that some node still lists. Correcting the list ends that wait, and so does `seats lost`.

**Why the rest stays.** Without the flag, the founders' folders, settings and messages are those of a cluster that shrank, kept its old list and lost power.
Both would have to wait. That would stop every such cluster after each power cut or stop of all, and the `seats lost` that it advises would hold all tokens. `aPowerCutBringsNoWaitForRemovedSeatsThatAreStillListed` keeps that from happening.
