# After a scale-down, a retired queue delivered the messages that came late

**Fixed**, before any release had it. Found by a review of [the fix for a scale-down's backlog](a-scale-down-sets-a-live-backlog-aside.md).

**How it showed.** A peer that had not heard of a queue's retirement went on sending to it. If a scale-down had made or filled that queue, the device got those messages, though it may have unsubscribed before they were sent.

**Cause.** The backlog gets new IDs on its way, so the queue's mark for late messages had been lifted for good.

**Fix.** The mark stays. Each message of a scale-down gets the ID of the broker that it was brought to, and is never late there.

**Cost.** About 70 bytes in each such message.

**Test.** `StopsAndReturnsTest.aMessageThatComesLateAfterAScaleDownIsSetAside`.
