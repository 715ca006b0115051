# Losing one topic closed a whole OpenWire connection

**Found by** an independent test of Artemis.

**How it showed.** A client with two consumers lost the permission for one, and with it its connection. A confined user's client with the default settings could not connect at all.

**Cause.** Artemis's `disconnect` of an OpenWire consumer closes its connection. And the client subscribes to two advisory topics as it connects.

**Fix.** The client gets a `ConsumerControl` that closes the one consumer. Every OpenWire client may hear the advisories of temporary destinations.

**Cost.** Such a client learns the names of temporary destinations, which it still may not use.

**Test.** `ProtocolRulesTest.aLostTopicEndsOnlyItsOwnConsumer` and `aJmsClientHasOnlyItsTopics`.
