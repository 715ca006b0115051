# Fast failover against false failover

> **Overturned in part.** The silence [follows the health of the links](link-health.md#timeouts), and a frozen lock manager [is replaced sooner](link-health.md#a-frozen-lock-manager).

The targets: 150 ms with no commits after the lock manager is killed, 700 ms when it is frozen, and no failover without cause on a
busy host. One timeout cannot give all three, so a death and a silence are detected apart.

All figures are of nine nodes on one 32-core machine that other work kept at a load average of 35 to 90. That is the busy host
for free, and it makes every time here an upper bound. A gap is the longest wait between the answers to one client that writes a row every few
milliseconds.

## Silence

The wave at 20,000 a second for 100 s, then three leaders frozen in turn with SIGSTOP:

| `--silence-ms` | load at the end | new lock managers with no fault | gap when frozen, ms |
| --- | --- | --- | --- |
| 50 | 56 | 3 | 105, 87, 90 |
| 100 | 35 | 0 | 174, 120, 138 |
| 200 | 41 | 0 | 353, 325, 236 |
| **400** | 84 | 0 | 444, 476, 465 |

A timeout that could meet 150 ms for a kill fails over by itself every half minute. A hundred seconds are too few to clear 100 or 200: at
60,000 a second on the same host we saw stalls of 154 ms with no fault. So we took 400, about the longest that meets the target for a
freeze.

Three things keep that timeout from firing wrongly. An election needs a majority's pre-votes. A node does not count time for which it
was not running itself, so a pause of the whole host deposes nobody. And while much is in flight a second heartbeat goes on the
control connection.

## Death

The kernel closes a dead process's sockets, and that starts the election. The obvious way is to let such an election override the
others' loyalty to the leader, but then one reset connection deposes a healthy leader. Here each follower drops only its own
loyalty. When the leader has died they all do so within a moment, so it is no slower.

In the simulator that takes a few milliseconds. The first real runs took 240 to 570.

| cause | how we knew | change |
| --- | --- | --- |
| The successor had never run a leader's code | `-Xlog:class+load` showed 170 classes, lambdas and switches loaded during the gap, over 250 ms | Each process plays a failover on a toy cluster at start-up |
| Voters gave up on a slow winner after 40 ms, and held a second election | Two terms 55 ms apart in the logs | They wait 100 to 200 ms, doubling if it happens again |
| Every node announced the loss and return of its leader to every other | By reading; not measured alone | That is no longer news, and gossip speeds up only after 100 ms without a leader |

| on a lightly used cluster | gap after `kill -9`, ms |
| --- | --- |
| Before the rehearsal | 362, 324, 240, 446, 307 |
| With it | 136, 98, 72, 118 |

The rehearsal costs about a second of one core at each start, and 450 lines. The JDK's ahead-of-time cache is the other way. We trained one on a node that
played the rehearsal and served a wave, and ran `bench measure failover-idle --nodes 3` with each choice in turn. The machine was overloaded, so these are hints.

| | gap after `kill -9`, ms | median |
| --- | --- | --- |
| Neither | 219, 251, 272, 348, 411 | 272 |
| The rehearsal | 99, 114, 130, 151, 153 | 130 |
| The cache | 83, 119, 125, 167, 173 | 125 |
| Both | 70, 78, 79, 115, 209 | 79 |

The cache alone does as well as the rehearsal, and no better. It is 49 MB, fits one JDK build and one class path, and needs a JVM flag, so it can neither ship in the tarball
nor serve a node inside an application. Its training also used the rehearsal. The rehearsal stays. Both together may be better, which five noisy runs do not show.

## The kernel's share

With 2 million devices the gap was longer again, and a spare socket showed why: **the connections closed 100 to 230 ms after the
kill**. Linux frees a process's memory before it closes its files. A small program that maps and touches memory and is then killed:

| memory | from kill to close, median of 5 |
| --- | --- |
| None | 2 ms |
| 465 MiB in huge pages | 8 ms |
| 465 MiB of shared memory, as ZGC's heap is | 51 ms |
| 465 MiB in small pages | 94 ms |
| As a full node: 465 shared, 325 small, 600 huge | 116 ms |
| With the log's window moved to huge pages | 93 ms |

So the window now takes the same huge pages as the tables. With the heap in huge pages too, the connections of a full node closed
after 57 to 70 ms. Nothing in the protocol can see a death sooner than the kernel tells of it.

## An idle leader

Heartbeats, not beacons, were most of an idle leader's work: the review that sends beacons was 3 to 5% of its profile. Each log sent its own heartbeat
to each follower, on its own connection, through three writer threads that woke for nothing else. With nothing in flight there is no order to keep,
so both now go on the control connection, in one packet from the loop itself, and both answers come back in one. Fewer heartbeats would
have saved more, but would have left less of the 400 ms for a pause. A lane that is broken while idle is now noticed at its first entry.

`bench measure idle` on 24 cores of one machine gave 1.9% of a core at 95c25c3 (one run), and 1.9, 1.6 and 1.6% afterwards, the last two at c1f11fa. The 2.6% of
an earlier run was on a noisier host, so the gain is small. What is left is mostly the kernel's sending and waking. At c1f11fa the gap was 52 ms after a kill
of an idle leader, and 450 ms after a freeze, in one run each.

## Where it stood then

At a load average of 45 to 65:

| fault | result |
| --- | --- |
| `kill -9`, lightly used | 145, 88, 104 ms |
| `kill -9`, the wave at 60,000 a second with 2 million devices | 188, 194, 236 ms: **over the target**. The successor was registered 110 to 200 ms after the kill |
| Frozen, under that wave | 583 ms |
| SIGTERM, lightly used | 99, 109 ms, and nothing refused |
| Five of nine restarted, from the fifth listening to the first commit | 760, 420, 630 ms |

## The rules as built in 0.4.0

### One leader for both logs

The logs elect separately, and the memory leader then hands over to the disk leader (`HandOvers`). They usually agree at once,
because followers take turns in the same order in both: the next seat after the lost leader first, and the others 10 ms apart.

| event | what happens |
| --- | --- |
| The leader's connections close | The election starts at once. It still needs a majority's pre-votes, so one broken connection deposes nobody |
| The leader is silent for 400 ms | The same. A node does not count the time for which it was itself paused |
| The leader is told to stop | It hands over both logs at once, tells clients the successor, and stays until that has them |
| The leader's machine is sick | It hands over both logs at once. If the end of the memory log takes over 100 ms more, the successor raises that log's term |
| A write to the leader's disk fails | It hands over, once a new entry has committed. With too few disks to elect another, it stays, and memory transactions go on |
| A flush of the leader's log takes 1 s | The same, to a node that has had no flush over 0.5 s for 10 s. After 10 s a slower node will do |
| The disk leader is not up, or for 800 ms other nodes keep leading the memory log | It hands over, to that node or to one that hears it |

All these times but the flushes' are multiples of `--silence-ms` (`Pace`).
