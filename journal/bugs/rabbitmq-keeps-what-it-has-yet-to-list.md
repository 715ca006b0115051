# RabbitMQ kept connections that it had yet to list, and banned ones

**Found by** an independent test of RabbitMQ.

**How it showed.** An AMQP client gave its password, and opened its virtual host a second after that was replaced. It stayed. So did users that were disabled within 5 s of connecting, if the list of connections came from the statistics, as it does from 4.3. A banned device stayed too.

**Cause.** The agent closed the users in one list, a quarter of a second after the loss. It never looked for bans.

**Fix.** Each login gets the number of the losses so far, and is refused at its next question if its user has lost it since. The number is a tag, or is kept by client ID. The agent adds the users that it has lately let into a virtual host to RabbitMQ's list, and looks again ten seconds after its start. A new ban closes its connection by name, which it finds in the statistics.

**Cost.** Up to 4,096 more atoms in RabbitMQ. Each new ban, and a start while there are bans, lists all connections three times. A ban of a device without statistics also closes its user's other new connections.

**Test.** "a login that is still opening ends with its password", "a loss closes the connections that RabbitMQ has yet to list" and "a ban closes its device" in `rabbitmq.test.js`. Release 4.3 itself was not run.
