# On RabbitMQ, one login of another user locked a device out

**Found by** an independent test of [the fix for client IDs](a-rabbitmq-client-id-gives-anothers-topics.md).

**How it showed.** bob connected once with the ID of a sensor that may only publish. The sensor was refused from then on.

**Cause.** An ID passed to a user with more topics, and could not pass back.

**Fix.** Without a pattern, it passes only between users with the same topics. The agent logs such refusals.

**Cost.** A user with every topic needs a pattern for a confined device's ID.

**Test.** "a user with more topics …" in `rabbitmq.test.js`.
