# On RabbitMQ, dots, Sparkplug and the header `CC` passed by the permissions

**Found by** an independent test of RabbitMQ.

**How it showed.** The user `plant.7` published to a topic that `+/+/+/config` denies. With `mqtt.sparkplug`, no rule for `spBv1.0/#` applied. A confined AMQP client reached any topic through `CC`. And the users `a` and `a.b` shared topics under `%u/#`.

**Cause.** RabbitMQ's key has a dot for each slash and each dot, and three underscores for Sparkplug's. Before 4.1 it asks only about a message's first key.

**Fix.** A key is denied if any topic that has it is denied, and rules apply in both spellings of Sparkplug. A user with a dot gets nothing from rules with its name while a user has the part before that dot.
Only MQTT may write to the exchange, unless the user may publish everywhere.

**Cost.** A denial's `+` covers any number of levels on RabbitMQ, so it refuses some topics that `permissions check` allows. No answer could be exact, since `a/b.c` and `a/b/c` give the same question. A confined user can no longer publish over AMQP or STOMP.

**Test.** `RoutingKeysTest`, and the last two tests of `rabbitmq.test.js`.
