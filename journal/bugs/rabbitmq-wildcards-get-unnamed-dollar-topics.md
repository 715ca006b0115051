# On RabbitMQ, a first wildcard gets `$` topics that no permission named at the time

**Open.** Found by a review of [the fix for wildcards](rabbitmq-wildcards-allow-dollar-topics.md).

**How it shows.** A subscription to `+/level` gets `$new/level`, if the publisher is not confined or got that topic later. Before RabbitMQ 4.1, an AMQP client with `#` can also publish to a `$` topic by the header `CC`.

**Why it is open.** RabbitMQ asks about the subscription and about the publish, each of which the rules allow at its time, and never about the delivery. The agent can neither narrow nor end a binding. It could only refuse every first wildcard to confined users, or every `$` topic to all. The first would end `permissions allow '#' --all` as a harmless step, and the second would break sites that have no permissions.

**Test.** "a wildcard gets no $ topic …" in `rabbitmq.test.js`, which is expected to fail.
