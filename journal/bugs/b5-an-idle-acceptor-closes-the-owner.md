# An acceptor with no clients closed the rightful owner

**Found by** the test of [the trial session](b4-another-plugin-refuses-after-the-takeover.md).

**How it showed.** A session with the same ID on another broker of the Artemis cluster closed the owner, whatever Twinlog had decided.

**Cause.** Each acceptor that speaks MQTT listens for such sessions, and closes connections of the whole broker. The plugin stopped only those acceptors through which a client had come.

**Fix.** It stops them all.

**Test.** `ClusteredBrokersTest.aClientThatAnotherPluginRefusesDisplacesNobody`, whose brokers have several acceptors.
