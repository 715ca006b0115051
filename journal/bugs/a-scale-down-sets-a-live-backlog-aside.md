# A scale-down set a live backlog aside if its device had been on the peer

**Fixed.** Found by an independent test of the fix for [scale-downs](a-scale-down-leaves-a-subscription-deaf.md).

**How it showed.** A device moved to a second broker, where ten messages waited for it. That one was scaled down to the first. The device subscribed there, and got none of them: all went to `$twinlog-undelivered`.

**Cause.** The first broker still had the retired queue of that name, and Artemis put the messages in it under new IDs. Those were above the ID that marks the move, so they passed for late ones.

**Fix.** A message of a scale-down is never late. A first fix lifted the queue's mark instead, which [let late ones through](late-messages-pass-after-a-scale-down.md). The sender is known by the cluster's user, and by a session that does not acknowledge in advance, as a bridge's does.

**Cost.** What the leaving broker still had in its bridge counts as backlog too.

**Test.** `StopsAndReturnsTest.aRetiredQueueTakesTheBacklogThatAScaleDownBrings`.
