# A former owner that waited drew half of an exclusive queue's messages

**Found by** an independent test of the fixes to shared queues.

**How it showed.** The owner's link broke, a standby took the queue on another broker, and the first client reconnected. The standby got 10 of 20 messages, and the rest waited on the first broker.
A review found two more ways to strand messages. A copy whose last consumer left kept its messages from the consumers of other brokers. And an exclusive copy that had once passed messages on served no later owner.

**Cause.** [A consumer that has reconnected](an-owner-loses-its-queue-when-it-reconnects.md) was made but got nothing, and Artemis's cluster still routed to it.
Only a new consumer began a redistribution. Artemis takes its redistributor for an exclusive queue's one consumer, even after it has stopped it.

**Fix.** A waiting consumer is taken off its queue, and the cluster hears of it only when it owns the queue. `Redistribution` also begins when the last consumer leaves, and frees an exclusive queue for a new one.

**Cost.** Artemis logs an exception for each consumer that must wait.

**Tests.** In `ClusteredQueuesTest`: `aFormerOwnerDrawsNoMessagesWhileItWaits`, `aCopyWhoseConsumerLeavesPassesItsMessagesOn` and `anExclusiveCopyThatHasPassedMessagesOnServesItsNextOwner`.
