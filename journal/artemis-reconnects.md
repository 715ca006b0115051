# A fleet that reconnects to Artemis

**Problem.** 10,000 devices took 1.2 to 1.7 times as long to get into a broker with the plugin as into a stock one ([those runs](broker-rules.md#a-fleet-that-reconnects-to-artemis)). The aim is 1.15, also for 50,000 devices and three brokers.

## Where the time went

These are profiles of `ConnectBenchmark 10000 1 7` over its third to sixth rounds, disconnects included, in ms of CPU. Each is one run on eight cores of a crowded machine.

| | stock | plugin, 458f8f33 | plugin, 2f779df6 |
| --- | --- | --- | --- |
| The sockets' threads | 9,700 | 16,300 | 15,100 |
| Artemis's pool, and its threads for closes | 5,600 | 10,900 | 9,200 |
| The thread of the logins | | 3,600 | 3,100 |
| Twinlog's client | | 2,600 | 2,200 |
| The upkeep of caches | under 500 | 2,200 | 700 |
| The collector | about 2,400 | 6,900 | about 4,400 |
| The compiler | 5,600 | 20,800 | 18,400 |
| **All** | 23,800 | 64,100 | 53,600 |

Talking to Twinlog is a small part. The largest is the compiler, which has more code to compile and on busy cores was still at it after 60,000 devices. It was not repeating itself: there were 109 deoptimizations to about 1,100 compilations by C2.

| change | what that part had cost, ms |
| --- | --- |
| A connection's login hangs on its socket, and not in two maps with weak keys | 900, and 1,500 of upkeep |
| The decoders of a thread share one pipeline, where each had its own | 1,000, and its share of the collector |
| A step of the admission that is already done goes on at once, and any other takes one task, not two | 300 less |
| [A close holds no thread of the pool](bugs/b1-closes-hold-the-brokers-pool.md) | It moved 2,000 to Artemis's own threads |
| Artemis's cache of logins is swept only for users that have changed, and no longer for each batch of new ones | 1,100. It came after the last column |

The sweep mattered more than its size, since it was over a third of the one thread that reads users. With it, three new brokers that shared eight busy cores with their nodes refused 27,927 CONNECTs of 50,000 devices, whose reads had waited 5 s.

**Not done.** Leaving out the trial login where no other module, plugin or router could object would save up to a tenth of the work. The plugin cannot see all that may object, such as a cached denial or a reloaded `login.config`, and a wrong guess lets a refused client displace a device.

## Times

Brokers, three nodes and the driver shared 23 cores of a 32-core AMD EPYC. There were three runs of each commit in turn. The table gives the plugin's time over that of stock Artemis in the same round.
During the runs of 14bd3e67 another benchmark used the other nine cores, and the host kept the machine waiting for 313, 204 and 196 s, against 0, 86 and 37 s for 458f8f33.

| 10,000 devices | first round | later rounds | CPU in the fourth round, s (stock 1.9 to 2.9) |
| --- | --- | --- | --- |
| No slow hash, 458f8f33 | 1.18, 1.78, 1.32 | 0.51 to 4.44, median 1.16 | 5.3, 5.6, 5.7 |
| No slow hash, 14bd3e67 | 1.29, 1.53, 1.54 | 1.07 to 1.75, median 1.11 | 4.7, 3.9, 4.3 |
| Artemis's default hash, 14bd3e67 | 1.24, 0.90, 1.03 | 0.97, 0.93, and one that failed | |

So the changes save about a fifth of a warm broker's CPU, and no time that these runs can show. With the default hash the plugin gains by checking one of its four blocks.
Most later rounds took about 1.25 s even on stock Artemis, and one took 0.3 s. They probably include a second in which TCP repeats a SYN that found the backlog full, which would flatter every ratio.

**One device with the right password got CONNACK 5**, in the round that failed. That [is fixed](bugs/one-right-password-was-refused.md).

**50,000 devices and three brokers have no quiet figure**, since those runs were cut off after 45 s with none printed. On eight crowded cores, before the last change and with no slow hash, three rounds took 47, 27 and 17 s, against 22, 22 and 15 s for stock Artemis.

## Refusals in a storm

A cold broker on busy cores read its users more slowly than they came, and refused each device whose read had waited 5 s in its own queue. That device then connected again. Now a login waits while Twinlog answers other reads, for up to six timeouts (`ReadDeadlines`). In an outage it is refused as soon as before.

| `ConnectBenchmark 50000 3 2`, one run each on eight crowded cores | refusals | rounds, s (stock) | CPU, s (stock) |
| --- | --- | --- | --- |
| Before | 4,898 | 25.1, 14.7 (16.4, 13.0) | 137, 56 (73, 34) |
| After | 0 | 20.6, 19.3 (12.7, 9.8) | 108, 61 (57, 23) |

So the refusals are gone, and **the ratio of 1.15 is still missed without a slow hash**. The compiler had 42% of a broker's CPU time in the first round, and the logins' thread and Twinlog's client 9% together.

With Artemis's hash, 16,000 devices took 27.1 and 6.0 s, against 21.4 and 12.5 s on stock. PBKDF2 had 25% of the first round. Two other ways to compute it were timed by themselves, and not taken, since each needs an HMAC of our own and neither helps a cold broker:

| µs for 1,024 rounds of SHA-1 | first thousand | fourth thousand |
| --- | --- | --- |
| The JDK's `Mac`. It stays | 539 | 321 |
| One digest and two buffers, with no garbage | 523 | 298 |
| Clones of the two keyed states | 589 | 230 |

## The six private fields

Each was looked for in the public hooks of Artemis 2.58's source. None has one that keeps the promises, so all stay.

| field | what it is for | the nearest public way, and its flaw |
| --- | --- | --- |
| The handler's `mqttMessageActor` | To know when Artemis is done with a departed client's packets | An actor of our own on the public `act`. Interceptors, pings and bad packets are handled before that, by methods that are not public |
| The handler's `protocolManager` | The acceptor's settings and interceptors | Finding the acceptor by the socket's port. Two may share a port on different hosts |
| The connection's `destroyed` | To see that another plugin has turned the client away | `isDestroyed` reads a field that MQTT never sets, and a departed client's socket is closed anyway |
| The transport's `router` | To ask a router only once | None. One that takes turns would send away a client that has just displaced another |
| The session's `securityStore` | Permissions | [Five hooks, each too late or too blind](broker-rules.md#artemiss-hooks) |
| The JAAS handler's `remotingConnection` | To know which connection logs in | `ClientIDCallback` gives an ID that two connections may share, and that other protocols set later |

## Faults during a wave

Three brokers and three nodes ran as processes, with 156 steady connections. Sixty threads connected 3,859 IDs, two in three of them twice, with both versions of MQTT and both kinds of session.
Meanwhile the lock manager was killed, then two nodes, then all three for a minute. In this one run no steady connection was dropped, each ID ended with its latest connection alone, and all 14,930 messages arrived once and in order. The slowest publish took 0.13 s.
