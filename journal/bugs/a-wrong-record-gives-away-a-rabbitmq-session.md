# On RabbitMQ, a restore or a second RabbitMQ gave a session to another user

**How it showed.** A client ID went to another user after a backup. After the restore, the earlier user got the later one's session, and that one was refused. Likewise, a user with the same topics logged in at a second RabbitMQ, which had no session for the ID, and could then take the session on the first.

**Cause.** A session's owner was only in `mqtt_last_users`. That has one row for all RabbitMQs, and goes back with a restore, while the sessions do not.

**Fix.** The session names its owner by a stamp, which is a binding of its queue, and that overrules the record. [The options](../ending-rights.md#whose-session-it-is).

**Cost.** Two calls to the management interface for each login, and one to three for a connection's first subscription.

**Test.** "a session stays with its owner …" in `rabbitmq.test.js`.
