# Where a recovery's seconds go

This follows [Coming back](coming-back.md) and [The seconds after a failover](after-a-failover.md), with a timeline of each recovery on a quiet machine.
Unless it says otherwise, nine nodes had three cores each and TLS, and ran the wave. Each thread's processor time was read from the kernel, and the steps from the nodes' logs.
**Each figure is one run, and the builds did not take turns.** The runs ended before the wave's final check of the tables.

**Result.** Every aim is missed.

| | 0.7.0 | now | aim |
| --- | --- | --- | --- |
| The slowest calls after a kill at 300,000 a second, ms | 439 to 713 | 341 to 451 | 300 |
| No commit after a power cut of 2 s, s | 5.15 | 4.8 | 3.5 |
| Two million devices are back after the nodes listen, s | 12.2 | 10.0 | 4 |
| A rejoin with ten million devices, s | Not run | 9.4, 9.5 | 4 |
| With 100 million, on three nodes of eight cores, s | Not run | 50.7 | 25 |

The first three rows of "now" were timed with a longer warm-up than today's, and with two small changes to beacons that are named below and are not in the product.

## A failover at 300,000 a second

The lock manager was killed every ten seconds, and restarted. A figure is the highest p99.9 of any second after one kill, in ms.

| build | heirs whose warm-up had ended | heirs that were still warming up |
| --- | --- | --- |
| 0.7.0 | 439, 713, 439 | |
| Warm-ups yield | | 465, 323, 971 |
| The same with `-XX:PerMethodTrapLimit=1` | | 408, 387, 684 |
| Warm-ups no longer yield to themselves | 341; with C2 at nice 5, 324; at nice 10, 185 | 376, 404, 451; at nice 10, 669, 505; at nice 19, 276 |

The new lock manager is registered 50 to 60 ms after the kill. In the first 0.3 s its three threads run for about 0.38 s, and the compilers for 0.3 s.

**The warm-up held itself back.** Its own threads made the loop wait for a core, so its share fell to the least. No heir had finished after 40 s, and two of them cost a follower's CPU again by half for all that time.
The loop may now wait longer while the process itself fills its cores, since then no other node is starved. A warm-up of 600,000 calls then took 17 s.
That was still too long for an heir that had 20 s, and the two worst kills had a collection of 0.1 s in them, of the toy cluster's garbage. It now makes 300,000 calls, which has not been timed.

**The first call of the kernel undid compiled code.** Half a second after a takeover, `ThreadTuner` first pinned its threads, and so loaded a second class of memory session. That threw away 25 methods of the JDK's buffers and of the code that had inlined them. It now makes a call as the node starts. That was not timed alone.

| wrong guess | what showed it |
| --- | --- |
| The forced inlining slows a failover | Heirs that had not even finished did as well as those of 0.7.0, twice in three kills |
| Uncommon traps are most of it. A log showed about 30 in the first second | The limit of one trap changed nothing that three kills could show |
| The compilers take the calls' cores | At nice 19 they used as much in the first 0.3 s as before, so a core was idle |

### Profiles in the start cache, again

JDK 25 can compile from stored profiles before the code runs (`-XX:+AOTCompileEagerly -XX:+SkipTier2IfPossible`), which might make every node an heir with no warm-up.
The best case was tried, a cache trained on the wave itself. Three nodes had two crowded cores each, at 100,000 a second.

| the heir had | worst p99.9, ms | C2 in the next 2 s, s |
| --- | --- | --- |
| Nothing | 1,950 | 1.75 |
| Stored profiles | 2,082 | 2.37 |
| Those, compiled ahead | 669 | 0.85 |
| The warm-up | 330 | 0.86 |

It loses to the warm-up, and made a start 0.6 s slower. It would also need experimental flags and half a minute of training at each build. No code of it was kept.

## A power cut

Five of nine were killed under 60,000 a second over two million devices, and started 2 s later. Times are seconds after that start.

| | 0.7.0 | with the first two rows below | with all five |
| --- | --- | --- | --- |
| One restarted node listens | 1.49 | 1.16 | 1.32 |
| Its disk counts as current | 2.45 | 2.16 | 2.28 |
| There is a lock manager | 2.64 | 2.36 | 2.44 |
| The first commit | 3.10 | 3.28 | 2.74 |
| 97% of the rows are back | 13.7 | 12.5 | 11.3 |

| cause | change | by itself |
| --- | --- | --- |
| The start cache held the class that makes certificates. Linking it made the JVM verify a signed jar before `main`. TLS and Netty then started on the main thread | Another process makes the training's certificates. The libraries start beside the reading of flags | The main thread used 0.8 to 0.9 s, and not 1.2 to 1.5 |
| Every admission missed the cache of disk rows twice | Each miss pays for 64 rows of a scan of its table (`CacheFiller`) | The threads that read the disk used 0.7 s in the first six seconds, and not 2.7 |
| The calls that had piled up named the old epoch. Each went to the cold lock manager to be refused, and the brokers' new leases waited behind them | The client refuses them itself | From the registration to the first commit took 0.3 s, and not 0.9 |
| The survivor that leads has never run a leader's code | A seat that hears no majority warms up meanwhile | Not timed alone. In an outage of 2 s it makes only 30,000 calls, so it is meant for real ones |
| A restarted node makes 64 handshakes with its peers in cold code | The half that only a future leader needs waited until both nodes had joined. **Not kept:** in one simulator test it let a node hear of a drop that it is meant to miss, it seems, and the gain is small | From asking to counting as current took 0.48 s, and not 0.60 and 0.71 |

A trace of the connections found no timer on this path. A cold handshake takes 50 to 300 ms, beside compilers that use more than a core.
So 1.5 s from the start to the first commit would need compiled code in the start cache, which JDK 25 cannot hold.

The devices return at about 480,000 calls a second, which is the lock manager's limit. The wave's 2.5 million calls then need 6 s, so 4 s needs them to be put back in bulk.

## A rejoin

With ten million devices a follower was ready after 9.4 and 9.5 s, while the wave's p99 stayed under 8 ms. The copy began after 2 s. It took 1.6 s for cold code, and 0.55 s for each million devices.
The joiner's appliers used 6.7 s, its loop 5.3 and its compilers 4.6, so **its three cores alone need 6 s**. An applier takes 300 ns for a row, spread evenly over allocating, copying, checksums and the index.

| trial | ready, s |
| --- | --- |
| Beacons do not hurry between a copying node and followers. Not yet in the product | 9.1, 9.9 |
| They hurry as before | 10.3 |
| Three compilers, and not seven | 10.8 |
| C2 at nice 5; at nice 19 | 10.8; 10.4 |

At a low priority C2 used 6 s where it had used 2.5, and the copy was no quicker. So the joiner had idle time, and was waiting for its sources. There are three suspects, of which the first was mended before these runs.

- **The lock manager stayed a source.** A restarted node hears it first. Each of its parts waits for a commit, and all stripes keep step. A copy now leaves it when a follower is heard. The first try kept its late replies, after which the next source's did not fit, and the copy stood for 1.6 s.
- **A copy divides among the sources that were heard after 0.1 s**, which may be only two. How many these runs had is not known.
- **A source may pace itself**, as the warm-up did. With three seats its parts came 1.35 ms apart and took half of that, which is the least share.

With 100 million devices on three nodes of eight cores, the one source's loop was 91% busy and its helpers used 0.8 of a core. So there the limit is that the loop begins, awaits and sends each part.

### Reading a part on several threads

Three clusters of three nodes ran side by side, each node on three cores, with five million devices at 20,000 a second.

| | the copy, s | the source's loop, s | the wave's worst p99, ms |
| --- | --- | --- | --- |
| One reader | 5.6, 5.6, 4.2 | 5.1, 4.8, 3.8 | 28, 13, 15 |
| Three | 5.1, 5.0, 4.8 | 4.0, 3.5, 3.4 | 22, 11, 9 |
| Three, with parts three times as large | 4.4, 4.5, 3.7 | 3.4, 3.0, 2.3 | 29, 77, 21 |

Several readers stay: they take a quarter off the source's loop and lowered each run's p99, though the copy was not clearly quicker. Larger parts hold up the commits that need the source, so they were not kept.

### Why the tables are not copied as bytes

Rows, trees and lease lists hold addresses of the whole process, and an image that is read while the log goes on needs a record of every store. Partitions with offsets would [change every structure of the tables](leaner-tables.md#rejected-by-reasoning).
They would save the appliers' 6.7 s, which is a third of the joiner's work, and none of the 2 s before the copy begins.
