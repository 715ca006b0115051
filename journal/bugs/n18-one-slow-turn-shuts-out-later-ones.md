# One slow turn shut out later long transactions

**Found by** a review of the client.

**How it showed.** On a scripted cluster, a long transaction held its locks for 4 s. A later one, which had used 6 of its 10 s before it needed locks, was refused though nobody was ahead of it. It was not shown on real processes.

**Cause.** `TurnLine` refuses whoever has too little time left for a turn like the last. While it refuses all, no turn corrects that figure.

**Fix.** A transaction that is alone in the line, with no turn open, is tried anyway.

**Test.** `CrowdTest.oneSlowTurnDoesNotShutOutLaterTransactionsThatHaveNobodyToWaitFor`.

**Cost.** Such a turn may run out of time.
