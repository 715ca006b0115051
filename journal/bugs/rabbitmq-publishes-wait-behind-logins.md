# On RabbitMQ, publishes waited behind other devices' logins

**Found by** an independent test of RabbitMQ.

**How it showed.** In an outage, with two new devices a second, publishes to new topics took up to 23 s.

**Cause.** RabbitMQ's HTTP client queues questions on the connections that it has kept alive, and a login holds one until Twinlog answers.

**Fix.** The agent closes each connection after one answer.

**Cost.** Each question opens a connection. In one trial on crowded cores, a device published to 280 to 500 new topics a second, against 620 to 1,130 with 0.6.0.

**Test.** "no connection is kept alive …" in `rabbitmq.test.js`.
