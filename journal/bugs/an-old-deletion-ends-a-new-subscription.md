# An old deletion ended a new durable subscription

**Found by** an independent test of Artemis.

**How it showed.** A JMS client unsubscribed on one broker, and later subscribed again on another, whose copy still had a message. Once it had emptied that and left, the queue was destroyed, and later messages were lost.
A review found that the queue of an MQTT subscription went the same way, if a deleted queue had had its name.

**Cause.** The client found the lingering copy, and so declared nothing.

**Fix.** A new consumer of a subscription reads its definition, and declares it again if it was deleted or changed. In an outage the broker notes the wish in its own journal, and declares it later.
A queue that belongs to a stored MQTT session is left alone.

**Cost.** A new durable subscriber on a shared address waits for one read, or for at most a second.

**Test.** `SharedQueuesTest.aNewSubscriberOverrulesAnOldDeletion` and `anOldDeletionLeavesTheQueueOfAnMqttSubscription`.
