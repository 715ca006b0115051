# RabbitMQ refuses a very long client ID

**Open.** Found by a review of the agent.

**How it shows.** A client ID of about 8,000 characters is refused. A byte that needs an escape in a URL counts as three.

**Why it is open.** The agent must see whose session the ID has, and RabbitMQ takes no longer request. Its list of all queues would show that there is none, but would cost a whole listing for each such login, and the session that follows could not be stamped.

**Test.** "a client ID may be longer than a request to RabbitMQ" in `rabbitmq.test.js`, which is expected to fail.
