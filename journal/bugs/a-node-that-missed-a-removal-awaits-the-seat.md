# A node that missed a removal makes the cluster wait for that seat

**Open.** Found by a review.

**How it shows.** A process starts with the old list of seats, and catches up only after one was removed. When a majority later restarts, the cluster waits for the removed seat. Seed 474162000026179 met it. The status names the seat, and `seats lost` or a restart with the right list ends the wait.

**Cause.** The process cannot tell an outdated list from one that names a seat which was added again, unknown to disks that have gone back. [Seeing the seat leave](a-running-node-lists-a-seat-that-it-saw-leave.md) is its only evidence.

**Options.** Ignoring every listed seat once the node has caught up would let restored founders pass over seats that were added later. Nothing has been built.

**Test.** `RestartedDisksTest.norDoesOneThatStartedWithTheOldListAndMissedTheRemoval`, which is expected to fail.
