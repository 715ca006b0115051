# A restart of an acceptor left client IDs taken, and a broker that answered no CONNECT

- **Found by** an independent test with real brokers.
- **How it showed.** The MQTT acceptor was stopped and started while 3,000 devices connected, each with a SUBSCRIBE behind its CONNECT. With Twinlog paused meanwhile, hundreds of IDs stayed in `mqtt_clients`. With two threads in the broker's pool, no later CONNECT was answered.
- **Cause.** A closed connection that holds packets goes on with its admission, by tasks on its event loop. The stop ends those loops, so the connection never gave up its ID or its place in `Intake`. [An earlier fix](ids-stay-taken-after-a-brokers-restart.md) covered only a stop of the whole broker.
- **Fix.** Such a `Turnstile` also ends when its event loop has. Telling it of a loss no longer fails the connection that displaces it.
- **Test.** `ClusteredBrokersTest.anAcceptorsStopEndsTheAdmissionsThatHoldPackets`
- **Limit.** The packets that it still holds then are dropped. None of them was acknowledged.
