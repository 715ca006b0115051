# A send that meets the end of a queue's copy is refused

**Open.** Found by a review of the manual.

**How it shows.** A send fails just as its broker deletes or replaces an unused copy of a shared queue. The client gets an error, and may send again.

**Cause.** Artemis chooses a message's queues before a plugin sees them. The choice may have the old queue, or neither the old nor the new, so the plugin refuses the message rather than lose it.

**Why it is open.** A second choice would run the address's diverts twice. A replacement could instead wait until no send to its address is under way, and hold new ones back meanwhile. That was not built.

**Test.** `SharedQueuesTest.aSendThatMeetsAReplacementGoesToTheNewQueue`, which is expected to fail.
