# On RabbitMQ, a session whose ID has no record is open to other users

**Open.** Found by a review of [the fix for client IDs](a-rabbitmq-client-id-gives-anothers-topics.md).

**How it shows.** Another user gets the session of a device that has not logged in since the upgrade from 0.6.0, since a restored backup that lacks its ID, or for 90 days. The record also lacks a topic that a user gained and lost between two logins, if it subscribed in an outage that its agent did not outlive.

**Why it is open.** RabbitMQ tells its back end of no queue, binding or open connection, so the agent cannot list them. It is asked the same questions whether an unrecorded session is the caller's or another's, so any rule that keeps the stranger out keeps out the rightful device too. Only RabbitMQ's management interface knows more, and the agent has no access to it. Records that never expire would fill the disks where clients make up their IDs.

**Test.** "a session whose ID has no record …" in `rabbitmq.test.js`, which is expected to fail.
