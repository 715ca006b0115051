# An MQTT client that had left owned an exclusive queue for ever

**Found by** an independent test of Artemis.

**How it showed.** Fifteen seconds after the owner had disconnected, nobody could consume from the queue on any broker.

**Cause.** Artemis's `MQTTConnection` calls no `CloseListener`.

**Fix.** Its ownership ends when its socket closes.

**Cost.** None.

**Test.** `SharedQueuesTest.anMqttClientThatLeavesFreesItsExclusiveQueue`.
