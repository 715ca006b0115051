# On Artemis, a user's queue can still block a device's subscription

**Open.** Found by a review.

**How it shows.** A confined user makes the queue `pump.alarms` on its own address, and the device `pump` is refused the topic `alarms`.

**Cause.** Artemis gives that one name to the device's subscription, and to the JMS subscription `alarms` of the client `pump`.

**Why it is open.** Refusing such names would stop every durable subscription of JMS, and deleting the queue would lose its messages. A fix needs other names for the queues of MQTT, which Artemis does not offer.

**Test.** `ProtocolRulesTest.noQueueOfAnotherUserBlocksASubscription`, which is expected to fail.
