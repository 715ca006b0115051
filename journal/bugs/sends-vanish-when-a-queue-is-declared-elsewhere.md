# Acknowledged sends vanished when another broker declared their queue

**Found by** an independent test of Artemis.

**How it showed.** With no fault, a committed transaction of three messages was on no broker, and nor were some plain sends.

**Cause.** A queue's count leaves out messages that are routed but wait for the journal or for their transaction. The check and the destruction were also two steps.

**Fix.** Most queues are now changed in place. For the rest, `QueueTraffic` notes each message from its routing to its arrival, and each transaction to its end, also a prepared one from before a restart.
A queue is checked and destroyed behind a lock that senders and new consumers pass. A send that meets its end is refused.

**Cost.** Each send to a shared address takes a short lock and one more callback. Brokers without `queues` pay nothing.

**Test.** In `SharedQueuesTest`: `anOpenTransactionKeepsTheQueueThatIsDeclaredElsewhere`, `aPreparedSendKeepsADeletedQueueThroughARestart` and `noAcknowledgedSendIsLostToAReplacementAtTheSameMoment`.
