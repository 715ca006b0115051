# Independent tests of the fixes of 0.9.0

Six independent tests tried to break the fixes on real processes. They found 20 bugs, of which the fixes had caused at least 13. The mends of those have had no independent test.

| part | bugs | what held |
| --- | --- | --- |
| The standby | 7 | 26 switches under load, with kills and pauses, 12 of them over TLS. Each of 67,074 acknowledged commits was present or exported |
| Rights, backups and upgrades | 5 | Rolling upgrades from 0.7.0 and 0.8.0, and back. Backups across the three releases |
| Artemis | 4 | 54,864 messages of QoS 2 over 1,935 moves and 24 stops, also beside 0.8.0's plugin. Four failovers to backups |
| Aedes and RabbitMQ | 4 | 17,553 messages of QoS 2 across moves and 32 planned stops, half of them beside 0.8.0's adapter |
| A record of clients | 0 | Six records, the largest of nine seats: 8.5 million transactions at up to 146,000 a second, with 27 faults and 5 resets |
| The same, for the last spare and for trades of sources | 0 | 284 pauses and seven failovers ended none of 64 leases. Four copies with 14 trades passed `verify` |

## Costs that they measured

- Publishing with QoS 2 on Aedes with Redis was 25 to 31% slower than on 0.8.0, in three pairs of runs on a shared machine.
- Five seats with two slow followers made about 3,200 calls a second under overload, where 0.8.0 made 6,000 to 8,400 and waited for neither.

## Leads

- Seen once, on a crowded machine: with two of five seats at 28% of the speed, a kill of the lock manager stopped commits for 21.6 s. On 0.8.0 it was 29 s, at 35%.
- Seen once, on a crowded machine: an Artemis did not start within 90 s, and a copy of 350 MB took 28 s.
- A lease of 300 ms ended in one simulated case with a slow last spare and rotating relays.
- A link of 0.8.0 once did not end a reset primary's wait beside a fenced site with extra commits.
- A clustered Artemis run missed 2,973 messages whose only reader's broker had been stopped. It had no control.
- By reading, `MergedFeed` may keep its reserve while a table that it holds back stays idle.
- Not tried: real partitions between sites, brokers through a forced switch or through the ten minutes after which a cut-off node takes only root, a fault just after a trade of sources, kills of agents, and RabbitMQ clusters.

## The second pass, at the limits

Three independent tests of 3927fb3f found ten bugs, and two more of the day's fixes found ten. [The runs at full size](the-users-case.md) and [the fault tests](fault-tests-0.9.md) have their own files.

| part | bugs | what held |
| --- | --- | --- |
| A record of clients | 1, of slowness | Nine records with 130 million calls, 292 faults and 18 resets. The largest had nine seats with TLS: 95.7 million calls at up to 787,000 a second, under 79 faults |
| The core at its limits | 4 | Full memory tables under 15 faults, full disks, six damaged files, clocks from −60 to +300 years, and each limit of a request |
| Backups, restores and upgrades, with credentials | 5 | 30 switches, some with real partitions. Each of 75,171 acknowledged commits was present or exported. 150 exact restores, and four upgrades that went back and forth |
| The fixes of the standby, the trail and the disk log | 5, one of them a lost test | 13 kinds of refusal through a kill, a trim of 22,400 entries through a failover, and seven eras |
| The fixes of the brokers | 5, three of them in scale-downs of Artemis | 16,073 messages of QoS 2 through five stops of Artemis, and 22,717 through moves and stops of Aedes |

### Its leads

- Seven messages of QoS 2 came twice on a Redis that this release's adapter shared with that of 0.8.0.
- After the quickest source's connections had dropped, a copy never used it again: 18 s against 12, seen once.
- Three TLS warnings of a bad packet length appeared on delayed connections.
- While the lock manager's zone stalled on a crowded machine, sound zones were put on probation.
- A first write with a time to live to 1,020 tables in one transaction timed out after 60 s.
- A seat that was killed just after a table's drop kept 459 MiB of log, where the others kept under 10.
- Not tried: tenants' caps, 100,000 leases, 30,000 clients, a peer that dies in a scale-down, and eras or changes of seats under the record of clients.

## The third pass

Three independent tests of d9e6911e found nine bugs. Four more, of the fixes that followed, found ten, and the final check of the upgrades one.

| part | bugs | what held |
| --- | --- | --- |
| A record of clients, with a standby, brokers and tenants | 0 | Seven small records: 10.4 million calls, 325 faults, 35 switches, 15 eras and 10 changes of seats. All 5,956 commits that forced switches gave up were after the named version, and exported |
| The clients and connectors | 6 | 4.3 million watched changes and 15,000 keyed requests through 45 faults. No message lost through 24 kills and stops of agents |
| The standby and the operator's tools | 3 | Nine random walks of about 140 operations against a model, with 121 restores |
| The fixes of eras, long requests and leases | 2 | 11 runs through eras, and 12 long requests with no failover |
| The fixes of the trail and the schema | 2 | 585 changes through nine rounds of kills, each with one entry in its commit |
| The stamps of users | 2 | 864 devices with an undone loss were all closed, over 12 kinds of loss |
| The fixes of the brokers | 4 | Scale-downs of 916 messages, and 300 devices that reconnected during one |

At least five of those ten were caused by the fixes. Their mends were read by a review, which found that one of them could lose a message. That is mended. None had an independent test of its own.

### The final check

The record of clients ran on ed8157e8 for 268 s: two sites of nine seats in zones, with TLS, two Aedes, two Artemis and three tenants. It had 26.1 million calls, a median of 96,640 commits a second, 97 faults, five switches, three eras and three changes of seats.
Every promise that it checks held, in those calls and in 9,637 observations of devices and tenants. Of those, 236 were excused, nearly all since their broker had been killed. The checker found each flaw that was planted.
The disks were in memory and the zones had no delay. It had no QoS 2, RabbitMQ, backups, replicas or wrong clocks. Three mends of the brokers came after it.

Both upgrades ran on cc66e348, with three seats a site, a replica, TLS and credentials. Each had the old release's client, plugin, agent, adapter and backup job, 200 connected devices, and then a planned switch.

| from | writes | admissions | result |
| --- | --- | --- | --- |
| 0.8.0, the primary first | 134,346 | 4,721 | The epoch and every checked row stayed |
| 0.8.0, the standby first | 132,687 | 4,558 | The same |
| 0.7.0 | 167,735 | 4,965 | The same |
| 0.7.0, with a broker's token replaced in place | 178,119 | 3,313 | [No admission for two minutes](bugs/a-client-cannot-change-its-credential.md) |

The demo ran in a new clone, and the tutorial from the tarball.

### Its leads

- Nodes log `BAD_PACKET_LENGTH` for connections of other nodes, with no fault. A handshake that is given up is the guess.
- An Artemis with an old plugin dropped devices whose keep-alive was 0.
- With a link of 0.8.0, a primary whose disks go back and which then restarts keeps waiting.
- `/v1/ready` says 200 while every table is withheld at level 6.
- With one node of RabbitMQ frozen, a disabled user's idle sockets closed only after 30 to 65 s.
- Seen once each: two messages swapped just after an Artemis of 0.8.0 restarted, and `start --discard` failing with `wrong_epoch` while a link was fencing.
- A topic's backslash arrived as four after each of three scale-downs. There was no control.
- By reading: if a gap is still being judged 3 s after a switch, tickets keep the old site's version until their next round. An agent's restart would then close a user who has only gained something.
- By reading: a change that survives a forced switch may be marked as discarded, and the receipts of retired nodes' notes are never deleted.
