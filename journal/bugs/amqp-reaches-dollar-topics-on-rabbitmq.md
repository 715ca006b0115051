# On RabbitMQ, a user with `#` reached `$` topics over AMQP

Fixed.

**How it showed.** A user that had `#` and no denial could use every queue and exchange but MQTT's. So it read `$` topics from a queue that it was already consuming, or whose binding had gone. It published to them by the header `CC` before RabbitMQ 4.1, and through an exchange of its own that it bound to `amq.topic`.

**Cause.** RabbitMQ asks about a queue's name when a consumer begins, and never about a message. It asks about a routing key only at the topic exchange that a message is first sent to.

**Fix.** `RabbitMqSharing` has one rule: whatever MQTT does not need is only for a user that has every topic. That includes each `$` level that a permission names, or that was ever used in the virtual host. RabbitMQ keeps a mark of each used level, so the mark lasts as long as the queues.
A new `$` permission closes the users that now lack something, before anybody may publish or subscribe there. An unnamed `$` topic is refused to users that are not confined while some permission could reach it by a wildcard, which now holds for subscribing too.

| rejected | why |
| --- | --- |
| Follow a queue's bindings when it is read, as the first fix did | It misses old consumers and old messages |
| Go by RabbitMQ's version, for `CC` | A binding between exchanges is not asked about either |
| Refuse every confined user | It stops applications where no `$` topic exists |
| Go only by the permissions | Messages outlast the permission that let them in |
| Let the first use of an unnamed `$` topic close the users with `#` | One subscription to `$SYS/#` would stop them all |

**Cost.** One permission for a monitor stops the AMQP applications that have only `#`, until they get that level too. Each of their questions about a queue or an exchange costs a call to the management interface. The agent cannot tell which protocol an older connection speaks, so each start closes those users' MQTT connections too.

**Test.** "a user with # cannot read a queue …" in `rabbitmq.test.js`, and the six after it. All fail without the fix but the last, on an agent that was down: the old agent closes that consumer too, probably as it repeats the latest losses.
