# Aedes lost the messages of a device that left before its CONNACK

**Found by** an independent test of the brokers.

**How it showed.** Sensors sent a CONNECT, a message and a DISCONNECT, and closed. Aedes alone delivered the messages, and with the adapter it did not.

**Cause.** Aedes drops the packets that it has queued if the socket ends while `authenticate` waits.

**Fix.** The adapter keeps them. Once the user is accepted, it publishes them through the broker's hooks, with that user's rights and with no ID taken. As on Artemis, a message of QoS 2 of a lasting session waits for its repeat.

**Cost.** It uses two private fields, of Aedes and of Node's streams.

**Test.** "a device that sends and leaves before its CONNACK is heard" in `adapters/test/scenarios.test.js`.
