# On RabbitMQ, disabling a user that used another's ID locks that device out

**Open.** Found by an independent test of [the fix for lockouts](one-login-locks-a-rabbitmq-device-out.md).

**How it shows.** Two users may subscribe to the same topics. One connects with the ID of the other's device, and is then disabled. The device is refused until its user has a pattern for the ID, or the ID's row in `mqtt_last_users` is deleted. The agent logs that.

**Why it is open.** The record has only the user's name, so a disabled user must count as having had every topic. A fix would store its topics too, and has not been tried.

**Test.** "a device gets its ID back …" in `rabbitmq.test.js`, which is expected to fail.
