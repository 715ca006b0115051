# On RabbitMQ, disabling a user that used another's ID locked that device out

**Found by** an independent test of [the fix for lockouts](one-login-locks-a-rabbitmq-device-out.md).

**How it showed.** Two users might subscribe to the same topics. One connected with the ID of the other's device, and was then disabled. The device was refused from then on.

**Cause.** The record had only the user's name, so a disabled or deleted user counted as having had every topic.

**Fix.** The record also has the user's topics. Each subscription adds to them, since a connected user can get more. That write is repeated through an outage, and the subscription does not wait for it.

**Cost.** A column in `mqtt_last_users`, and a read for each subscription.

**Tests.** "a device gets its ID back …" and "but not if that user subscribed …" in `rabbitmq.test.js`.
