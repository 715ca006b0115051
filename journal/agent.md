# The agent, and imported users

## The problem

Only a Java program could give a client ID one owner, and a fleet could move to Twinlog only by giving every device a new key.

## Where the rules run

| option | verdict |
| --- | --- |
| A client and a registry in each language | Not built. Failovers, exactly-once calls and putting rows back would be written again each time |
| Calls on the nodes' HTTP | Not built. Hashes and every connection's state would be on the store's own cores |
| A process beside each broker | Chosen. The Python example is about 150 lines, broker included |

A socket's connections are released when it closes, since a dead broker says nothing else. An adapter that only reconnects then resumes what the agent is still releasing,
and that release would delete the new row. So `OpenConnections` lets one holder at a time use a connection's ID.

Netty's NIO closes a Unix socket as soon as its input ends, whatever `ALLOW_HALF_CLOSURE` says. A test got 498 of 20,000 answers, so the agent uses epoll.

## Tickets

The agent keeps nothing through a restart. The adapter holds each connection's state, with an HMAC.

| the key is in | verdict |
| --- | --- |
| A file beside the socket | Such folders are often emptied at a restart, which is just when it is needed |
| The credential | A cluster on loopback has none, and a rotation would drop every device |
| A disk table | Chosen. It is mixed with the cluster's ID, because a restored cluster has the same rows, and versions that cannot be compared with the old ones |

A ticket has the fingerprint of the hash that accepted the password, and not the password. So a resumption costs no slow hash. The price is that a resumed connection is closed when its
hash is replaced, even by another of the same password. `users password` therefore keeps a hash that already fits.

## Imports

The test files of Mosquitto, RabbitMQ and Artemis come from the real programs. Argon2's form is from Mosquitto's source, with a hash from the reference library. EMQX was not run: its forms are from its source, and one user is from its manual.
The layout of its archive is that of a real one in its repository, which has no users. Mnesia itself wrote the test's table.

- EMQX's files do not say on which side the salt goes. Storing both hashes needs no option, and lets no other password in. PBKDF2 cannot be told from a plain digest, so it does need one.
- Artemis derives 64 bytes with SHA-1, which is four blocks. The first proves the password as well, for a quarter of the work.
- RabbitMQ confines `guest` to loopback. Imported as it is, it would have been an administrator for anybody.
- Artemis's jars include neither bcrypt nor Argon2. The plugin's jar carries the classes that it needs of Bouncy Castle, under another name, and grew from 120 to 750 KB.

100,000 users are imported in 9 to 12 s.

## RabbitMQ

Its requests were recorded from 3.10.8. It asks about routing keys, in which both `/` and `.` of an MQTT topic have become dots, so the client `b1.x` would have had the topics of `b1`.
Its `#` also matches topics that begin with `$`. `RoutingKeys` allows for both. A queue of a user's own could dead-letter to any topic, so users with rules get only their MQTT queues.

## Faults

5,000 devices stayed on two Aedes brokers, while 200 more moved at random among those and an Artemis, 14,759 times. Meanwhile came a failover, a reset, a killed agent, one paused for 6 s,
and a minute without the cluster during which an agent restarted. None of the 5,000 was dropped. At the end no ID was live twice, and no latest connection had been closed. That was one run.

A later check had 6,000 devices stay on two Aedes brokers while 2,400 moved 53,700 times. It went through a failover, a reset, a killed agent, a stopped one, and a minute without the cluster.
No connected device was dropped, no ID ended live twice, and the rows that were listed matched. That was one run before the changes for speed below, and one after.

In 20 moves between Artemis and Aedes, the loser closed at most 10 ms after the winner's CONNACK, and usually 1 ms.

## Speed

**The aim is 50,000 admissions a second on two cores, adding under 2 ms.** The rate is [just reached for new IDs](#fewer-objects-for-each-connection), and missed for takeovers. The latency is missed. The aim allows 40 µs for each. `scripts/bench-agent` has 100,000 users with salted SHA-256. With one ID for each, nearly every admission also costs an event and a release.

No quiet machine was at hand. This one had a load of 30 to 55 on 32 cores, and the same build varied by a factor of two. So only the first two rows, which ran at the same moment beside one node, can be compared. No answer was wrong in any run.

| once warm, on two cores | new IDs, a second | µs each | takeovers, a second | µs each |
| --- | --- | --- | --- | --- |
| ZGC, with a tenuring threshold of 1. Chosen | 28,800 | 60 | 21,400; 24,800 | 89; 74 |
| G1, with 32 MB for the young and huge pages | 14,700 | 112 | 10,800; 11,300 | 165; 151 |
| The same G1, two minutes later | 18,900 | 90 | 13,300; 14,900 | 135; 118 |
| G1 without huge pages, beside that one | 19,500 | 88 | 17,900; 19,100 | 98; 89 |
| The same G1, at a load of 86 | 9,900; 10,500 | 120; 113 | 9,200 | 146 |
| The first build (be516ddb), with plain ZGC | | | 15,900; 15,200; 21,700 | 103; 116; 80 |
| The first build, with the parallel collector | | | 11,100; 10,300 | 126; 137 |

G1 was chosen first, from runs that followed each other, because ZGC's worker was seen to fill a core. Running both at once reversed that.

At 1,000 a second the median admission took 1.5 ms in all, with G1 and one node, and 7.1 ms at the load of 86. A cold agent admits 3,000 to 10,000 a second, and needs 20 to 40 s of load to compile.
Flooded in that time, it told up to 5% of the devices to try again, since their takeovers had waited for over a second.

c75b6e0d took out what a profile showed, in one step, so only the shares are known: the scheduler's heap and a timer for each login (6%), lists of connections that were copied at each takeover (9%),
and a count of passwords that only Artemis needs (3%). It also cut the objects of a connection, which took 2.3 KB before.

### Fewer objects for each connection

**The roofline.** On the crowded machine, an admission's two digests and its ticket's HMAC take 0.8 µs, and parsing a line takes 1.0. One cache miss in a large heap takes 0.5 to 0.6 µs, with small pages in a virtual machine.
So the arithmetic allows several hundred thousand a second, and memory sets the limit: 40 µs is about 70 misses. A connection kept 49 objects, which the collector visits twice or more. It took 41% of the time.

| change | objects kept | µs for a new ID | µs for a takeover |
| --- | --- | --- | --- |
| af9a85a6: completed futures are shared, lists are intrusive, rights are computed on use, users share their roles, and their read is a prepared program | | 85 to 62 | 106 to 79 |
| 597499df: a kick searches an array of hashes, so no map of client IDs is kept. Digests are reused | | 73 to 56 | 70 to 64; 81 to 54 |
| Both | 49 to 26, and 2,140 bytes to 1,470 | | |

Each pair of figures is from two agents that ran at the same moment, at a load of 70 to 85. The parts of one commit were not timed apart. A kick now reads 4 bytes for each of the broker's connections, and kicks that come together share a search.

The collectors were then tried again after af9a85a6, side by side on a quiet machine, in one run. The last two had huge pages, and the limits on inlining that nodes have.

| | new IDs, a second | takeovers, a second | p50 and p99 at 30,000 new IDs, ms |
| --- | --- | --- | --- |
| ZGC, before af9a85a6 | 44,600 | 33,900 | 9.8, 160 |
| ZGC. It stays | 56,800 | 39,400 | 8.1, 140 |
| Generational Shenandoah | 54,400 | 39,500, and 18,800 in an earlier step | 3.4, 292 |
| G1, with a goal of 10 ms | 55,100 | 35,200 | 6.8, 280 |

On the crowded machine, 32 reads of users in flight instead of 8, with a tenuring threshold of 0, showed no gain.

Last, two agents with both commits and two with neither ran side by side on 32 cores, each with three nodes of its own. The host withheld 22 of 1,200 CPU seconds. Each step offered its rate for 5 s. No answer was wrong or unavailable.

| offered, in order | neither, a second | both, a second | both: p50, ms | both: p99, ms |
| --- | --- | --- | --- | --- |
| 20,000 takeovers, cold | 9,100; 9,300 | 15,100; 14,700 | 2,220; 2,269 | 3,250; 3,476 |
| The same again | 16,600; 16,300 | 17,300; 18,200 | 207; 250 | 1,124; 723 |
| 30,000 takeovers | 29,900; 29,900 | 21,200; 21,800 | 1,993; 2,427 | 2,902; 3,461 |
| 50,000 takeovers | 32,600; 32,900 | 42,800; 40,100 | 407; 905 | 1,015; 1,408 |
| The same again | 34,400; 35,900 | 45,600; 42,300 | 213; 22 | 495; 1,156 |
| 10,000 new IDs | 10,000; 10,000 | 10,000; 10,000 | 2.2; 2.2 | 40; 39 |
| 50,000 new IDs | 32,200; 37,900 | 50,000; 46,100 | 6.9; 10.6 | 175; 609 |
| 90,000 new IDs | 38,500; 38,300 | 52,400; 50,100 | | |

The third step was worse on both new agents, and its cause was not found. A guess is that the heap grows just then.

### One thread fewer

These are shares of the CPU time for new IDs, in one run each on a crowded machine.

| thread | 770097c3, at 15,000 a second | the logins on the sockets' thread, at 15,000 and then flat out |
| --- | --- | --- |
| Sockets, JSON and tickets | 37% | 47%, with the logins |
| Logins | 27% | |
| Twinlog's client | 27% | 22% |
| The collector | 5% | 28% |

Waking and parking the logins' thread was 7%. No method of the agent has over 3%, apart from the sockets' system calls: the largest are misses in the map of users, the map of connections and the users' rows.
An admission and its release allocate about 17 KB. JSON's parser has 13% of that, the parsing of hashes 8%, and tickets and connections' IDs 5% each.

| µs each, side by side at a load of 90 on 32 cores | takeovers at 12,000 | new IDs at 15,000 | new IDs, flat out |
| --- | --- | --- | --- |
| A thread for the logins | 98, 74, 90, 90, 77 | 74, 62, 59 | 59 |
| The logins on the sockets' thread. Chosen | 84, 70, 82, 83, 76 | 55, 63, 54 | 67 |

So it saves about 8% below saturation. Flat out it was worse here, and better in another run (56 against 63). The latencies, of 10 ms to 2 s, were mostly worse with it, but on shared cores they show how much of the machine three threads get against two.
**The aim of 2 ms is still missed, as far as is known.** At 50,000 a second both cores are nearly full, so any collection makes a queue. It needs about half the present CPU time, and no single part has that much.
Running the logins on the client's event thread cost the same within the noise (50 to 92 µs against 49 to 89). It was left, since a large group's change would hold up the lease's renewals there.

Not built: checking a cached hash within the admission's own transaction, which would save the separate read of the user.

### The way to 100,000 a second

That allows 20 µs for each. On a crowded machine, at 20,000 a second, b4baee8c1 took 47 to 54 µs once warm. **The aim is missed, and nothing was changed for it.** A profile of 10 s had the sockets' thread at 56%, the client's at 24%, the collector at 15% and the listeners at 4%. No method had over 3%.

| part | share |
| --- | --- |
| From the read of a user to its verdict, on both threads | about 21% |
| Writing the answer, with its ticket | 11% |
| System calls | 10% |
| Reading requests | 8% |

So trimming cannot reach it. Most of the first row would go if the admission's own transaction checked the user, and so would two of the hand-overs between threads.

### Trimming

The user's read cannot join the admission's transaction unless the agent already has the user's hash. It has that only while the user has another connection there, which holds in this benchmark and seldom in a wave of devices with a user each. So that was not built, and 56167a340 trimmed instead:

- A step that waits for nothing adds no future, and a wrong password takes no stack trace.
- A column is decoded once, and an added column no longer decodes its whole row.
- A digest's text is parsed in place, and checked without futures.
- The reads that are due are in two maps, where they were in a map and two sets.

An admission and its release allocate 15.8 KB, down from 20.0. For CPU time, three agents ran at once beside one node, on eight cores of a machine with a load of 70 on 32. Each cell is the mean and the range of runs of 5 s. No answer was wrong. The parts were not timed apart.

| µs each | 10,000 takeovers a second, eight runs | 12,000 new IDs, six runs |
| --- | --- | --- |
| 0.7.0 | 74 (63 to 84) | 64 (52 to 79) |
| With bans and the record of endings | 75 (65 to 91) | 66 (53 to 83) |
| Trimmed | 72 (66 to 80) | 55 (49 to 62) |

An earlier pair at 20,000 a second gave 53 against 50 for takeovers, and 55 against 48 for new IDs. **So it gains about 5% and 15%, the ranges overlap, and 100,000 a second is still missed.** The highest rate on a quiet machine was not measured again.
Bans and endings cost less than this method can see. A profile gives the endings 1.3% of a takeover, and a broker with no bans tests only for an empty set.

**A wrong guess** was that fresh memory is the cost, since ZGC goes round 3 GB in small pages. These ran side by side in the same way, at 15,000 takeovers a second, before the trimming:

| collector | µs in the last three runs |
| --- | --- |
| ZGC | 74, 63, 75 |
| Serial, with 16 MB for the young and huge pages | 65, 65, 65 |
| G1, with 32 MB and no survivors | 69, 64, 65 |
| Generational Shenandoah | 70, 75, 89 |

The serial collector is no choice, since a full collection would stop the agent for longer than its lease. A tenuring threshold of 0 showed no gain over eight runs of new IDs (40 µs against 37), and neither did that with the JVM's usual limits on inlining (40).

What is left is still flat. Collections cost about 10 µs for each connection that stays, which is half of what the aim allows. The next step would keep a quiet connection as one array of bytes, in place of its 26 objects.
