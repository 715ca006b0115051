# A client that sent and left lost its message at its user's limit on sessions

- **Found by** an independent test with real brokers.
- **How it showed.** A user had one session, and its device's old connection was still open. Of 10 messages sent with CONNECT and DISCONNECT, none arrived. Artemis alone delivered all.
- **Cause.** The client was let past the limit since it would displace the old connection. It then took a made-up ID, and Artemis refused its session.
- **Fix.** If it has no room of its own, it closes the broker's connection that had the ID when it came, or waits for one that has left too. With real brokers all 10 arrive.
- **Test.** `ClusteredBrokersTest.aClientThatSendsAndLeavesIsHeardThoughItsOldConnectionHasItsUsersLastSession`
- **Cost.** It never closes a connection that came after it, so the limit can still refuse it then.
