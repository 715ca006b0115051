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
| 3 | A record with a rolling upgrade, replicas and full tables | 2 | 0 | 1 |
| 3 | The agent, Aedes, RabbitMQ and imports | 9 | 3 | 5 |
| 3 | Disks, copies and eras | 2 | 2 | 1 |
| 3 | The fixes to nodes | 0 | 1 | 1 |
| 3 | The fixes to Artemis and RabbitMQ | 0 | 2 | 3 |
| 3 | The fixes to Aedes | 3 | 1 | 2 |
| 4 | A record of nine nodes with TLS, credentials, brokers, watches and a backup | 0 | 0 | 0 |
| 4 | The Java client, HTTP, watches and embedding | 1 | 2 | 2 |
| 4 | The brokers, also through an upgrade | 3 | 2 | 2 |
| 4 | The fixes to nodes | 0 | 2 | 1 |
| 4 | The fixes to brokers | 0 | 1 | 2 |

At least eight finds of the second pass came from earlier fixes, and so did the last six of the fourth.

**Not tried in the second pass.** TLS, RabbitMQ, MQTT 5, AMQP and STOMP in the record. Heavy callers through the Java client. Artemis's stored sessions across an upgrade of the plugin. `recover` on damaged disks.

**The third record.** Three of six runs ended properly, one of them on nine nodes, and had no wrong answer from a node. One showed a contested client ID among brokers of 0.6.0, which was not traced. Two of the runs that were cut short report wrong answers. They begin at calls that the killed recorders had not written down, which is the likely cause but not a proven one.

**Not tried in the third pass.** A record above 1,000 commits a second, or with faults of brokers, clocks or disks. EMQX's files, WebSockets, and tables near 40 GB.

**The fourth record.** Four whole runs at 852cec9f had 87 faults, 11 resets and one era, at under 700 commits a second. Its check of shared queues lacked a right, and did not run. A valid record that was cut short at 24 places showed wrong answers at 20, which supports the explanation of the third.

**Not tried in the fourth pass.** Full tables, damaged disks, forks, RabbitMQ 4, Java 17, and several embedded nodes in one JVM.

**`twinlog faults all --tls`** passed 25 scenarios at 92f682f4, and then [ended early](bugs/the-wave-once-collapsed-for-a-minute.md). The six of old disks passed later. At 4a2e6aee, 21 more passed, in a run that was stopped before its histories were checked. `clock-jumps` failed there, since libfaketime was not installed.

**Seeds.** Of 12,000 new ones, [one failed](bugs/a-seed-waited-for-an-operator.md).

**What the fixes cost.** The highest rate of the wave with a p99 within 10 ms, on nine small nodes with TLS, in alternating runs on a shared host of 32 cores. Every answer was right. The runs vary too much to show a difference.

| commit | first | second | third |
| --- | --- | --- | --- |
| 4aa6a686 (0.6.0) | 344,000 | 216,000 | 386,000 |
| 92f682f4 | 181,000 | 419,000 | 268,000 |

**Not yet run on this release.** `clock-jumps` and five scenarios of sick machines at full size, a timing of the final code, the 30 minutes of churn, and the rest of 50,000 seeds.
