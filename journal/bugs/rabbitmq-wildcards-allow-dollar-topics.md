# On RabbitMQ, a first wildcard gave the topics that begin with `$`

**Found by** an independent test of RabbitMQ.

**How it showed.** A user with only `+/status` got the messages of `$ops/status`.

**Cause.** RabbitMQ's wildcards match a `$`, and it asks nothing at delivery. The agent allowed for that only in denials.

**Fix.** The agent follows the `$` topics that any permission names. It refuses a binding that would match one which the user lacks, and keeps such a user from other clients' MQTT queues.

**Cost.** Where permissions name `$` topics, some subscriptions are refused that `permissions check` allows. The first login with such a wildcard waits for a scan of the policies. [Topics that no permission names](rabbitmq-wildcards-get-unnamed-dollar-topics.md) are an open bug.

**Test.** "a first wildcard is refused …" in `rabbitmq.test.js`.
