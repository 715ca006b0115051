# A client whose connection another plugin had destroyed was still heard

- **Found by** a review, and then shown with a real broker.
- **How it showed.** A plugin destroyed one user's connections as their sessions were made. A message that the client had sent behind its CONNECT was delivered all the same.
- **Cause.** In Artemis 2.57, `MQTTConnection.destroy` sets a field of its own, and `isDestroyed` reads the one of its superclass. So three checks in `Vetting` and `ArtemisSide` did nothing, and the client passed for one that had sent and left.
- **Fix.** All of them read the connection's own field, as `SessionLimits` did.
- **Test.** `ClusteredBrokersTest.aClientWhoseConnectionAnotherPluginDestroysIsNotHeard`
- **Limit.** A plugin that only calls `disconnect` closes the socket, which looks like a client that has left. That client displaces nobody, and its packets go to Artemis, where the plugin sees its session again.
