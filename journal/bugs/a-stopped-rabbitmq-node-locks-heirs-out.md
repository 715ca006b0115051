# An heir was refused while any node of RabbitMQ was down

**Fixed.** Found by an independent test of [the fix that caused it](a-stopped-rabbitmq-node-hides-its-sessions.md). No release had it.

**How it showed.** A session from before the agent was on a node that ran, and had an heir. While another node was down, the heir got CONNACK 4.

**Cause.** A sweep gives such a session a record with no user, and no ID with a record could change its user while a node was down.

**Fix.** A stopped node does not count if the session's queue is in sight. To exempt every record with no user would have given an heir the hidden session of another user, once a restore had lost its record.

**Cost.** Up to two more calls to RabbitMQ for such a login while a node is down. The heir still has to try again [while a node is starting](a-starting-rabbitmq-node-hides-its-sessions.md).

**Test.** "an heir gets a session on a node that runs while another is down" in `rabbitmq.test.js`.
