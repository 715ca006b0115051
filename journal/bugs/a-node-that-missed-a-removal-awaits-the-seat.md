# A node that missed a removal made the cluster wait for that seat

**Found by** a review, and seed 474162000026179.

**How it showed.** A process started with the old list of seats, and caught up only after one was removed. When a majority later restarted, the cluster waited for the removed seat.

**Cause.** The process took its list for outdated only if it had [seen the seat leave](a-running-node-lists-a-seat-that-it-saw-leave.md).

**Fix.** Once it is a current voter, it also passes over the seats that [its tables know to have left](a-restart-forgets-former-seats.md). Its list is older than that moment, so it cannot mean that they were added later. Until then the list may be the only sign of restored founders, and [the wait is intended](restored-founders-pass-over-known-names.md).

**Cost.** None.

**Test.** `RestartedDisksTest.norDoesOneThatStartedWithTheOldListAndMissedTheRemoval`.
