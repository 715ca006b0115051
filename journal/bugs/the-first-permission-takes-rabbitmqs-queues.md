# On RabbitMQ, the first permission took every queue, and delayed wills were lost

**Found by** an independent test of RabbitMQ.

**How it showed.** After `permissions allow '#' --all`, an AMQP service could not use its own queue. Once any permission existed, a will with a delay was never published.

**Cause.** Only a user with no rule at all counted as free. And RabbitMQ parks a delayed will through `amq.default`, which no confined user could write to.

**Fix.** A user with `#` and no denial is free too. An MQTT connection may write to `amq.default`, which it can reach only by a will, whose topic is checked.

**Cost.** None.

**Test.** The last test of `rabbitmq.test.js`.
