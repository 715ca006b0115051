# On RabbitMQ, a session passed on the topics that its user had lost

**Found by** an independent test of RabbitMQ.

**How it showed.** ada stored a subscription to `secret/#`, and lost that permission. bob, who never had it, connected with her ID and got its messages.

**Cause.** The agent compared the two users' present rights. RabbitMQ keeps what was bound under earlier ones.

**Fix.** The ID's record gathers the topics of every login and subscription (`PastTopics`). A user without a pattern needs all of them.

**Cost.** Up to 4 KB on disk for each ID, and a disk commit at the first login with a new topic. RabbitMQ does not say when a session has ended, so an ID whose user has lost a topic needs a pattern to pass on even then.

**Tests.** "a session does not pass on …" in `rabbitmq.test.js`, and `PastTopicsTest`.
