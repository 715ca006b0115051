# Losing one topic closed a whole STOMP connection

**Found by** an independent test of Artemis.

**How it showed.** A client with two subscriptions lost one permission, got `ERROR`, and was closed.

**Cause.** That frame is STOMP's only way to tell, and it ends the connection.

**Fix.** The subscription ends silently, as in MQTT.

**Cost.** The client is not told.

**Test.** `ProtocolRulesTest.aLostTopicLeavesAStompConnectionOpen`.
