# On RabbitMQ, client IDs that were not UTF-8 passed for each other

**Found by** an independent test of RabbitMQ.

**How it showed.** Two such IDs shared one row of `mqtt_last_users`, so one device could keep the other out.

**Cause.** RabbitMQ passes the bytes on, and the agent read each bad one as the same character.

**Fix.** The agent refuses a login whose client ID or user name is not UTF-8, as MQTT requires. That is its only cost.

**Test.** "a client ID that is not UTF-8 …" in `rabbitmq.test.js`.
