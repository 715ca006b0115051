# A RabbitMQ session that cannot be listed locks its device out after a loss

**Partly fixed.** Found by the fix of [one odd binding](one-odd-binding-stops-every-sweep.md).

**How it shows.** A stored session has an MQTT 5 subscription with a `~`, or one of about 8 KB, and its user loses a topic. The device is refused until an operator deletes its queues. The agent logs that. The session goes on queueing meanwhile, so if it is allowed again, it has the messages of that time too.

**Fix.** If the session has one queue and no message, its owner's login deletes it, and the device is told of no session. That is the case of a device that was connected at the loss, and comes straight back. RabbitMQ cannot delete a quorum queue on that condition.

**Why the rest is open.** A binding is removed by a hash of its arguments, which only the failing lists give. Refusing every `~` would break the devices of MQTT 3.1.1 and the clean sessions that use one, and RabbitMQ does not say which kind asks. Deleting the queue would lose messages. An AMQP client in the agent could not name the arguments either.

**Tests.** "but it ends if it has no messages", and "nor does its own session lock its device out after a loss" in `rabbitmq.test.js`, which is expected to fail.
