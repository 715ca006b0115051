# A delayed will was published although its device had gone to another broker

**Found by** an independent test of the brokers.

**How it showed.** A device lost its connection to Artemis, and within its will's delay connected to another broker. The will was published.

**Cause.** Artemis knows only of devices that return to it.

**Fix.** From its first client with a delayed will, a broker watches `mqtt_clients`. It drops a will that is due if it has seen the ID on another broker, or finds it there. In an outage [it waits](a-delayed-will-is-published-in-an-outage.md). After a gap that hid a whole visit it publishes, since the device is gone again.

**Cost.** Such a broker hears of every connection in the cluster. A watch for each waiting will would pass the limit of 1,024.

**Test.** `StoredSessionsTest.aDelayedWillIsDroppedIfItsDeviceIsOrHasBeenOnAnotherBroker`, and "a delayed will is dropped…" in `adapters/test/scenarios.test.js`.
