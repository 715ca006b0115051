# A send that meets the end of a queue's copy is refused

**Partly fixed.** Found by a review of the manual.

**How it shows.** A send fails just as its broker deletes or replaces an unused copy of a shared queue. The client gets an error, and may send again.

**Cause.** Artemis chooses a message's queues before a plugin sees them. The choice may have the old queue, or neither the old nor the new, so the plugin refuses the message rather than lose it.

**Fix.** A replacement waits for the sends to its address that are under way, and holds new ones back (`Replacements`). A send whose choice has the successor passes. A second choice would have run the address's diverts twice.
A send that has stalled with the old queue in its choice gets the successor in its place, if both are anycast queues and the successor would take it.

**Cost.** A read lock for each send on a broker that shares queues.

**What is left.** The wait ends after a second, since no plugin hears of a send that a later one refuses. So a send that stalls for longer is still refused if the queue is a subscription, or if its choice falls into the gap itself. So is one that meets a queue's deletion.

**Tests.** `ReplacementsTest`, and in `SharedQueuesTest`, `aSendThatMeetsAReplacementGoesToTheNewQueue` and `soDoesOneThatStallsAfterItsQueuesWereChosen`. `andOneWhoseQueueIsDeletedMeanwhile` is expected to fail.
