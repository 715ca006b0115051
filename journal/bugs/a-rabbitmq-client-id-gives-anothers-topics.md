# On RabbitMQ, a client ID gave another user's topics

**Found by** an independent test of RabbitMQ.

**How it showed.** Under `%u/#`, bob connected with the ID of ada's device. He got her queued and live messages, and her device got none.

**Cause.** RabbitMQ names a session's queues after the client ID alone, and asks about a topic only when it binds one. The agent gave those queues to whoever had the ID.

**Fix.** A login records its user for the ID in `mqtt_last_users`. Another user needs a pattern for the ID, or the same topics as the last one. The record is not left to the subscription, which must not wait for Twinlog.

**Cost.** A new table. An ID's first login waits for a disk commit, and is refused while the disk tables cannot be written. RabbitMQ does not say whether a client keeps a session, so an ID without one is kept too. [Unrecorded sessions](an-unrecorded-rabbitmq-session-is-open-to-others.md) are an open bug.

**Test.** "a client ID passes only …" in `rabbitmq.test.js`.
