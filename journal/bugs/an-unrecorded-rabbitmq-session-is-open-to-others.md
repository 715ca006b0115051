# On RabbitMQ, a session whose ID had no record was open to other users

**Found by** a review of [the fix for client IDs](a-rabbitmq-client-id-gives-anothers-topics.md).

**How it showed.** Another user got the session of a device that had not logged in since an upgrade, since a restored backup that lacked its ID, or for 90 days. The record also lacked a topic that a user gained and lost between two logins, if it subscribed in an outage that its agent did not outlive.

**Cause.** `LastUsers.claim` passed a missing row, since the agent could not know whether there was a session.

**Fix.** The agent asks RabbitMQ's [management interface](../ending-rights.md#rabbitmq). A session with no record goes only to a user with a pattern for its ID, or to the heir that `twinlog sessions assign` names. One with a record goes to no other user without a pattern, whatever its topics, so a record that lacks a topic no longer matters. The agent also lists the sessions, marks those with no record for other brokers' agents, and renews the records of the rest.

**Cost.** Two more calls to RabbitMQ for a login whose ID is new, or was last another user's.

**Test.** "a session whose ID has no record …", "an agent that starts marks …" and "a client ID passes only …" in `rabbitmq.test.js`.
