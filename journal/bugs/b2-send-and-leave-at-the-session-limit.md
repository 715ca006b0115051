# A client that sent and left lost its message at its user's limit on sessions

- **Found by** an independent test with real brokers.
- **How it showed.** A user had one session, and its device's old connection was still open. Of 10 messages sent with CONNECT and DISCONNECT, none arrived. Artemis alone delivered all.
- **Cause.** The client was let past the limit since it would displace the old connection. It then took a made-up ID, and Artemis refused its session.
- **A failed attempt.** It closed the connection that had the ID when it came. It could not close a later one, so 15 of 30 messages were still lost when the device's next connection raced it.
- **Fix.** It closes nothing. It still shares the place of its real ID, so `SessionLimits` raises Artemis's own limit by one until a second after it has gone, and holds all other clients to the true one. With a real broker all 30 arrive, and all 30 next connections stay.
- **Test.** `ClusteredBrokersTest.aClientThatSendsAndLeavesIsHeardThoughItsOldConnectionHasItsUsersLastSession`, and the same with `ItsNextConnection`
- **Cost.** A user can have more sessions than its limit while such packets are delivered.
