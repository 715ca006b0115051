# A former owner that waits draws half of an exclusive queue's messages

**Open.** Found by an independent test of the fixes to shared queues.

**How it shows.** The owner's link breaks, a standby takes the queue on another broker, and the first client reconnects. The standby gets 10 of 20 messages, and the rest wait on the first broker.

**Cause.** [A consumer that has reconnected](an-owner-loses-its-queue-when-it-reconnects.md) is made but gets nothing, and Artemis's cluster still routes to it. That fix stays, since without it a plain reconnection or failover silently ends the consumer.

**Options.** Keep a waiting consumer from the cluster's count until it owns the queue. This has not been tried.

**Test.** None yet. It was shown on two clustered brokers.
