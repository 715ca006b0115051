# Folders that a majority left on its old machines passed for current

**Found by** an independent test of consensus.

**How it shows.** Two nodes of three move to new machines together, and a row is committed. Both are then started on their old machines, which were not rebooted, while the third is cut off.
A balance of 250 reads 100, and a write is acknowledged. When the cut healed, the intact node logged a fork and exited.

**Cause.** Each old machine's count of flushes still matches its folder, and neither node saw the other's later boots. Nodes that move one at a time do see those.

**Fix.** Since 0.6.0 [a restarted process never vouches for its disk](../restarted-disks.md), so the two wait for the third, which exposes them.
With `--trust-disks` they still go on. The third then does not give way to a majority whose disks it [knows to be old copies](an-intact-node-forgets-that-its-rivals-are-old.md), and names those seats.

**Tests.** In `OldMachinesTest`: `foldersThatAMajorityLeftOnItsOldMachinesLoseNoCommit`, `foldersThatWereLeftAfterAPlannedStopWaitForTheOtherSeats` and `anIntactNodeKeepsItsVoteAgainstAMajorityOfOldCopies`.

**Cost.** A bare majority that was only killed and started again waits too, since it has the same disks, counts and messages.

| idea | why it failed |
| --- | --- |
| A planned stop *parks* the count, so that it vouches for nothing | Built in 0.5.0. A node that is killed parks nothing |
| The count vouches for a limited time, and a folder on a new machine waits that long | Each reboot waits for the limit, and commits depend on a clock |
| A moved disk takes a new id | The old folders are still a majority of the voters that they know |
| A folder runs elsewhere only once its old machine has released it | A dead machine releases nothing, and a reboot looks like a move |
