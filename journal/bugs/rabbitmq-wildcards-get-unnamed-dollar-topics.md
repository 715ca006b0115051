# On RabbitMQ, a first wildcard got `$` topics that no permission named at the time

**Found by** a review of [the fix for wildcards](rabbitmq-wildcards-allow-dollar-topics.md).

**How it showed.** A subscription to `+/level` got `$new/level`, if the publisher was not confined or got that topic later.

**Cause.** RabbitMQ's wildcards match a `$`. It asks about the subscription and about the publish, each of which the rules allowed at its time, and never about the delivery.

**Fix.** When a permission names a new `$` topic, the agent removes the bindings that would now be refused, and no publish to a `$` topic is allowed until it has. A user that is not confined cannot publish to a `$` topic that no permission names, while any permission to subscribe begins with a wildcard. [The options](../ending-rights.md#rabbitmq).

**Cost.** That refusal, which the agent logs. A permission for the topic ends it.

**Test.** "a wildcard gets no $ topic …" and "nor one that a permission names …" in `rabbitmq.test.js`.
