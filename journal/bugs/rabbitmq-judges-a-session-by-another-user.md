# On RabbitMQ, one user's loss ended another's subscription

**Found by** an independent test of RabbitMQ.

**How it showed.** Two users had clean sessions with one client ID on separate RabbitMQs. One lost a topic, and the other's binding was removed. One gained a `$` topic, and the other got it.

**Cause.** Only a stored session has a stamp. The sweep judged any other by the ID's record, which all RabbitMQs share.

**Fix.** The sweep leaves those sessions alone, since each ends with its connection, which is closed by its own user's rights. A subscription is refused if its stored session cannot be stamped.

**Cost.** A failure of the management interface closes a device at its first subscription.

**Test.** "a clean session is not judged by the user that has its ID on another RabbitMQ" in `rabbitmq.test.js`.
