# Another user took a session while its node of RabbitMQ was starting

**Partly fixed.** Found by an independent test of [the fix for a node that is down](a-stopped-rabbitmq-node-hides-its-sessions.md), on two nodes of RabbitMQ 3.10.8. Release 0.8.0 did it too.

**How it showed.** One user had 40 stored sessions on a node that was restarted. Another user kept trying their IDs at the second node, and got 22 of them while the first was starting, or 26 after a kill. It then got the queued messages, and the owner was refused.

**Cause.** RabbitMQ lists a node as running before the virtual host has recovered its queues and bindings there. The agent also looked for the stamp before it asked about the nodes, so a node could return in between.

**Fix.** Before an ID with a record changes its user, the agent asks whether all nodes run, then whether the virtual host is stopped on any of them, and then looks for a stamp again.

**Cost.** Three more calls to RabbitMQ for such a login. It is refused while the virtual host is starting, or has failed, on any node, even for an heir or a user with a pattern.

**What is left.** An ID with no record is free. So if a restore has lost the record while the session's node is down or starting, another user can take it until a sweep has recorded the session.
To refuse such IDs would keep every new device out while any node is down. To refuse a subscription to a queue with another's stamp might protect the messages, and was not tried.

**Test.** "a session on a node that is starting stays its user's" in `rabbitmq.test.js`, whose last part is expected to fail.
