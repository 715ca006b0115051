# A keyed disk write that had committed ended as unknown

- **How it showed.** On starved nodes, with no fault, a disk write with an idempotency key got `unknown_outcome`: "its version cannot be found now".
- **Cause.** A reset changes the version of a disk commit that is not yet settled, and a repeat must get the first answer's. So the client held the answer until a second transaction had noted the version. That one queued behind every other call again, and could miss the deadline.
- **Fix.** The lock manager holds the answer to a keyed disk commit until it is settled, and proposes the settlement at once. It does the same for a call that is sent again after a failover. From feature level 5 the client therefore answers at once, and writes its note in the background.
- **Not chosen.** Giving the answer whenever the note fails. The note fails most often just before a reset, which is when the version changes. Keeping the keys in the lock manager would remove the note too, and was not built.
- **Cost.** The answer still waits for a second flush, but for no queue or lock. A repeat that finds no note still waits for one.
- **Test.** `KeyedCallTest.aDiskWriteIsAnsweredThoughASecondTransactionCouldNotRunInTime`. `aResetStraightAfterTheAnswerToADiskWriteLeavesItsVersion` guards the wait.
