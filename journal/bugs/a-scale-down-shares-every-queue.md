# A scale-down made every queue a shared one

**Found by** an independent test of Artemis.

**How it showed.** Auto-created queues and those of MQTT subscriptions appeared in `mqtt_queues`, and on every broker.

**Cause.** The leaving broker declares its queues over CORE, as a client would.

**Fix.** What the cluster's own user declares is not shared.

**Cost.** None.

**Test.** `SharedQueuesTest.theQueuesOfABrokerThatScalesDownAreNotShared`.
