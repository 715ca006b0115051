# A clean start misses the queues that a scale-down of Artemis has moved

**Open.** Found by a review of [the fix for scale-downs](a-scale-down-leaves-a-subscription-deaf.md).

**How it shows.** A broker is scaled down to a peer. A device makes a clean start there, and its old queue stays with its messages. After `sessions forget` for the old broker, a subscription to the same filter can get them, as it does without the plugin.

**Cause.** The peer gets the queues at once, but loads their sessions only at its next start. A clean start finds queues through the session.

**What a fix needs.** The peer would load each record as it arrives, and take the session over in Twinlog with its stamp, which a scale-down does not send. That was not built.

**Test.** `StopsAndReturnsTest.aCleanStartEndsTheQueueThatAScaleDownHasBrought`, which is expected to fail.
