# On Artemis, messages that permissions hold back stay in their queue

**A limit, and not a bug.** Found by a review.

**How it shows.** A queue on `*.load` collects the messages of `$stats/load`, which its consumer may not take.

**Cause.** Artemis's wildcards match a leading `$`, and the plugin can only skip a delivery.

**Why it stays.** No fix keeps the manual's promise that such a message stays until a user may take it. Take two runs that are the same up to some moment. In one, an entitled consumer comes later, and in the other none does. A broker that has dropped or moved the message by then fails the first.
Only the operator knows which it is, and says so with the queue's filter or the address's `expiry-delay`.

**Test.** `ProtocolRulesTest.aMessageThatIsHeldBackWaitsForAUserThatMayTakeIt`.
