# A send that meets the end of a queue's copy is refused

**Partly fixed.** Found by a review of the manual.

**How it shows.** A send fails just as its broker deletes or replaces an unused copy of a shared queue. The client gets an error, and may send again.

**Cause.** Artemis chooses a message's queues before a plugin sees them. The choice may have the old queue, or neither the old nor the new, so the plugin refuses the message rather than lose it.

**Fix.** A replacement waits for the sends to its address that are under way, and holds new ones back (`Replacements`). A send whose choice has the successor passes. A second choice would have run the address's diverts twice.

**Cost.** A read lock for each send on a broker that shares queues.

**What is left.** The wait ends after a second, since no plugin hears of a send that a later one refuses. So a send that stalls for longer can still be refused, as can a message that Artemis itself moves there, and one that meets a queue's deletion.

**Tests.** `ReplacementsTest`, and `SharedQueuesTest.aSendThatMeetsAReplacementGoesToTheNewQueue`. `soDoesOneThatStallsAfterItsQueuesWereChosen` is expected to fail.
