# On RabbitMQ, a user with `#` got another's `$` topic by subscribing again

**Found by** an independent test of RabbitMQ.

**How it showed.** A monitor had unsubscribed when the permission came. Its next subscription to `#` was granted, and got the messages.

**Cause.** RabbitMQ keeps each connection's answers, and the agent looked only at bindings. By reading, a publisher's right was also read currently while the bindings were judged by a watched copy.

**Fix.** A new `$` permission is a loss for each user that was allowed a first wildcard which could match it. A use of the topic waits until that is enforced, by a copy that names the topic.

**Cost.** Such a user is closed even if its own wildcards were narrower than its permission. A new `$` permission lists the bindings twice.

**Test.** "nor by a wildcard that it binds again" and "nor one whose permission has gone and come back" in `rabbitmq.test.js`.
