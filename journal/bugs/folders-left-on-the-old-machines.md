# Folders that a majority left on its old machines pass for current

**Fixed after a planned stop. No fix is possible for nodes that were killed, while a bare majority of killed nodes restarts by itself.**

**Found by** an independent test of consensus.

**How it shows.** Two nodes of three move to new machines together, and a row is committed. Both are then started on their old machines, which were not rebooted, while the third is cut off.
A balance of 250 reads 100, and a write is acknowledged. When the cut healed, the intact node logged a fork and exited.

**Cause.** Each old machine's count of flushes still matches its folder, and neither node saw the other's later boots. Nodes that move one at a time do see those.

**Fix.**

- A planned stop that [may leave no majority](a-second-signal-leaves-folders-trusted.md) *parks* the count. It still exposes an old copy, but vouches for nothing, so the next start is checked as after a reboot. So a majority has a parked node if the last of them to work there had a planned stop. A node that was killed, and is then started and stopped alone, has not worked, and still counts as killed.
- A node does not give way to a majority whose disks it [knows to be old copies](an-intact-node-forgets-that-its-rivals-are-old.md). It keeps its vote and its files, and its status and log name those seats.

**Tests.** In `OldMachinesTest`: `foldersThatWereLeftAfterAPlannedStopWaitForTheOtherSeats` and `anIntactNodeKeepsItsVoteAgainstAMajorityOfOldCopies`. `foldersThatAMajorityLeftOnItsOldMachinesLoseNoCommit` is expected to fail.

**Cost.** A cluster that was stopped as a whole needs every seat to start again, or `seats lost`. So does one whose last node was [restarted during an outage](a-restart-in-an-outage-waits-for-every-seat.md).

**Why the rest cannot be fixed.** Take a second run, in which the two nodes were killed, never moved, and started again while the third was away. Nothing ran on the old machines between the kill and the start, and they hear nobody else.
So their disks, counts and messages are the same in both runs. In the second they are a majority with intact disks, and must commit. So they commit in the first.

| idea | why it fails |
| --- | --- |
| The count vouches for a limited time, and a folder on a new machine waits that long | Safe, but each reboot waits for the limit, and killed nodes that return after it wait for every seat |
| A moved disk takes a new id | The old folders are still a majority of the voters that they know |
| A folder runs elsewhere only once its old machine has released it | A dead machine releases nothing, and a reboot looks like a move |

**Nodes of 0.4.0** leave the same count after SIGTERM as after SIGKILL, so for this they count as killed. Doubting every count of theirs would make killed nodes wait too, and would not reach old machines that still run 0.4.0.
