# The independent tests of 0.7.0

Each find was shown on real processes, repeated, and passed with its trigger left out. Rank 1 loses data, answers wrongly or lets the wrong user in. Rank 2 crashes, hangs or refuses for good. Rank 3 breaks another promise.
What is still open is in the [known issues](../README.md#known-issues).

| pass | part | rank 1 | rank 2 | rank 3 |
| --- | --- | --- | --- | --- |
| 1 | A record of clients, with TLS and credentials | 2 | 0 | 0 |
| 1 | Artemis over every protocol | 8 | 2 | 3 |
| 1 | The operator's commands | 3 | 1 | 1 |
| 2 | A record of clients and brokers | 7 | 1 | 1 |
| 2 | Heavy and odd callers | 1 | 1 | 2 |
| 2 | Backups, restores and the upgrade from 0.6.0 | 4 | 3 | 1 |
| 2 | The fixes to nodes | 1 | 2 | 1 |
| 2 | The fixes to brokers | 0 | 2 | 1 |

At least eight finds of the second pass came from earlier fixes.

**Not tried in the second pass.** TLS, RabbitMQ, MQTT 5, AMQP and STOMP in the record. Heavy callers through the Java client. Artemis's stored sessions across an upgrade of the plugin. `recover` on damaged disks.

**Not yet run on this release.** The whole of `twinlog faults all --tls`, the 30 minutes of churn, 50,000 seeds, and the timing against 0.6.0.
