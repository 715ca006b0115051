# Restored founders did not wait for the seats in their settings

**Found by** an independent test of the operator's commands, on real processes at 4bee7854.

**How it showed.** Three seats grew to five, and committed a row. After a power cut the first three returned from snapshots from before the growth, with all five in `--seats`. They went on at once as three seats.
The other two started seconds later on intact disks, and were set aside as forked. A balance of 250 read 100.

**Cause.** A disk asked the seats in its settings only if [most of them were unknown](h7-folder-of-a-smaller-cluster.md), or if few others answered. The other old copies counted as answers, though they had missed the same growth.

**Fix.** Unless confirmed disks overlap every majority, a disk also waits for each listed seat that has never taken part, as far as its folder knows. [One seat's list is enough](removed-founders-go-on-beside-a-waiting-seat.md).

**Tests.** In `OldMachinesTest`: `restoredFoundersWaitForTheSeatsThatOnlyTheirSettingsKnow`, `aPowerCutBringsNoWaitForRemovedSeatsThatAreStillListed` and `aWaitForListedSeatsThatWereNeverAddedEndsOnTheOperatorsWord`.

**Cost.** After a power cut or a stop of all, a cluster waits for a seat that is listed and was never added. So it does for a removed one that the folder does not remember, as after a rebuild or an era. Correcting the list ends that wait, and so does `seats lost`.

**Rejected.** Waiting for every listed seat would stop each cluster whose settings still name a removed one.

**Limit.** A seat [whose name the folder knows](restored-founders-pass-over-known-names.md) is awaited only by a disk that is known to be old.
