# On RabbitMQ, a user went on with the rights that it had lost

**How it showed.** A disabled user's device stayed connected and got its messages. So did one whose password, role or topic was taken away. A stored session kept a forbidden subscription for ever.

**Cause.** The agent only answered RabbitMQ's questions. RabbitMQ asks none about a delivery, and keeps each connection's recent answers.

**Fix.** The agent watches the users and the policies from a checkpoint, so it also sees what happened while it was down. By RabbitMQ's [management interface](../ending-rights.md#rabbitmq) it closes the connections of each user that loses anything, and removes forbidden bindings.

**Cost.** All of that user's connections are closed, even those that still have what they use. The agent needs `--management`, and writes a row a minute.

**Test.** "a loss closes the user's connections …", "so does one that was undone …" and "a stored session loses …" in `rabbitmq.test.js`.
