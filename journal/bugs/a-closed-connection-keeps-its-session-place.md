# A closed connection kept its place under its user's limit on sessions

- **Found by** an independent test with real brokers.
- **How it showed.** With a limit of one, a client disconnected, waited for the close, and connected with another ID. 30 of 500 got CONNACK 5. Artemis alone admitted all.
- **Cause.** `SessionLimits` gave the place up only once the plugin was done with the connection, some milliseconds after Artemis had closed it.
- **Fix.** A connection that Artemis has destroyed keeps no place. All 500 were admitted.
- **A failed attempt.** `isDestroyed()` is never true of an MQTT connection, since a private field hides the one that it reads.
- **Test.** `SessionLimitsTest.aConnectionThatTheBrokerHasClosedKeepsNoPlace`
- **Cost.** The plugin reads that private field.
