# Another user took a session while its node of RabbitMQ was down

**Partly fixed.** Found by an independent test of a cluster of RabbitMQ 3.10. Release 0.8.0 did it too. RabbitMQ 4.2 with Khepri did not.

**How it showed.** A stored session was on a node that was stopped. Another user with the same permissions connected to a second node with its client ID. Once the first was back, that user got the session's messages, and the owner was refused.

**Cause.** RabbitMQ answers 404 for such a node's queue, and lists none of its bindings. So the agent saw no session and no stamp, and let the ID pass as it does when the session is on another RabbitMQ.

**Fix.** While a node is down, an ID that has a record and shows no stamp does not change its user. An ID with no record is still free, since each sweep records the sessions of stopped nodes too.
That missed [the node's start](a-starting-rabbitmq-node-hides-its-sessions.md), and [locked heirs out](a-stopped-rabbitmq-node-locks-heirs-out.md).

**Cost.** One more call to RabbitMQ for a login that changes an ID's user. While a node is down such a login is refused unless the session is in sight, even with a pattern for the ID, and on Khepri too.

**What is left.** A subscription that was forbidden meanwhile queues messages from the node's return until its own agent has swept it: 7 messages at 10 a second. Its binding cannot be seen, and so not removed, any earlier.

**Test.** "a session on a node that is down stays its user's" in `rabbitmq.test.js`, whose last part is expected to fail.
