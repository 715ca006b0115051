# On RabbitMQ, a session whose ID has no record is open to other users

**Open.** Found by a review of [the fix for client IDs](a-rabbitmq-client-id-gives-anothers-topics.md).

**How it shows.** Another user gets the session of a device that has not logged in since the upgrade from 0.6.0, since a restored backup that lacks its ID, or for 90 days. Subscriptions that outlasted their user's permissions pass on too, to a user who has what that user has now.

**Why it is open.** RabbitMQ tells its back end of no queue, binding or open connection, so the agent cannot list them. Refusing every unrecorded ID would refuse every new device. Records that never expire would fill the disks where clients make up their IDs.

**Test.** "a session whose ID has no record …" in `rabbitmq.test.js`, which is expected to fail.
