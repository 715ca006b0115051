# A new subscription can get messages that waited in a bridge

**Open.** Found by a review of [the fix for a deleted subscription's backlog](a-deleted-subscription-feeds-its-successor.md).

**How it shows.** A clustered broker is dead, or its peer's bridge is far behind, while a durable subscription is deleted and made again. The new one gets what was published between the two.

**Cause.** The peers still route to that broker's copy, and keep those messages in their bridges. They reach the copy after its broker has heard of the successor.

**Why it is open.** A peer cannot tell a copy from a queue of the same name in that broker's `broker.xml`, which must get them. The receiver cannot tell when they were sent. A mark on each such message would do, and was not tried.

**Test.** `ClusteredQueuesTest.aNewSubscriptionGetsNothingThatWaitedInABridge`, which is expected to fail.
