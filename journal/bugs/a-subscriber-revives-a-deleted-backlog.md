# A subscriber at a deleted subscription's copy gets its backlog

**Open.** Found by an independent test of [the fix for a successor on another broker](a-deleted-subscription-feeds-its-successor.md).

**How it shows.** A durable subscription is deleted on one broker, and its client subscribes again on another, whose copy still has messages. It gets those, and what was published in between.

**Cause.** The client finds the copy and declares nothing. That [declares the subscription again as it is](an-old-deletion-ends-a-new-subscription.md).

**Why it is open.** The manual promises that a copy works as before until it is unused. A client that returns for its messages makes the same request as one that wants a new subscription, so a broker cannot serve both. It loses no message.

**Test.** `ClusteredQueuesTest.aNewSubscriberOfADeletedCopyGetsNoBacklog`, which is expected to fail.
