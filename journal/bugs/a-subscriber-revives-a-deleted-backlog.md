# A subscriber at a deleted subscription's copy got its backlog

**Found by** an independent test of [the fix for a successor on another broker](a-deleted-subscription-feeds-its-successor.md).

**How it showed.** In an Artemis cluster, a durable subscription was deleted on one broker. Its client subscribed again on another, whose copy still had messages. It got those, and what was published in between.

**Cause.** The client finds the copy and declares nothing. That [declared the subscription again](an-old-deletion-ends-a-new-subscription.md) with all its messages.

**Fix.** A copy's only consumer begins a successor, as a declaration elsewhere does. The copy stays paused until the older messages are in `$twinlog-deleted.NAME`.
Brokers that form no cluster work as before: there, each one's queue has its own messages, which a consumer must be able to drain.

**Cost.** In an outage, a new consumer of a paused copy waits for Twinlog. A consumer that reconnects to a deleted copy counts as new.

**Test.** `ClusteredQueuesTest.aNewSubscriberOfADeletedCopyGetsNoBacklog`.
