# No clean start ends a session that Aedes stored before it had the adapter

This is open.

**How it showed.** A device stored a session on a plain Aedes, whose store outlasted it. Aedes came back with the adapter. The device made a clean start on a broker with another store, returned, and was given its old session. A device that had first resumed its session through the adapter was rightly given none.

**Cause.** A clean start marks only the brokers that `mqtt_sessions` lists, and leaves no trace if there is no row. Artemis lists its older sessions in a `SessionAudit`. The agent has no request for that, so Aedes is listed only by an admission.

**Options.** Discarding every session that is not listed would lose the messages of devices that made no clean start. The adapter could send its IDs to an audit in the agent, which needs a new request and a way to list each store's clients.

**Test.** The case marked `todo` in `adapters/test/stored-sessions.test.js`.
