# Beats, and three workers on small machines

> **Overturned in part.** The disk log's beat was [replaced](disk-batches.md#the-beat), and came back [only under a heavy memory load](disk-beat.md). Three workers gave way to [a thread for each core](thread-per-core.md).

**Result.** Nine nodes of three cores, with TLS, run the wave twice as fast flat out. At 60,000 a second they use 3.35 cores instead of 5.6.
The cost is 1.3 ms of median, and up to 20 ms on a disk commit. **The aims of 600,000 flat out, 400,000 within 10 ms and 2.8 cores are all missed.**

Each cell is one run of 20 s, with two million devices, default settings and no wrong answer. Each node had three cores of one 32-core machine, and the two builds took turns.

| load | | before (320afa68) | after (1e0b8df1) |
| --- | --- | --- | --- |
| Flat out | tx/s | 203,000 | 429,000 |
| | µs on the lock manager; on a follower | 10.1; 3.6 to 4.5 | 5.8; 2.1 to 2.2 |
| 60,000 | cores of all nine | 5.6 | 3.35 |
| | p50 / p99 / disk p99, ms | 1.7 / 4.7 / 10 | 2.9 / 6.6 / 28 |
| 60,000, on a host that often withheld the cores | cores of all nine | 5.8 | 4.3 |
| | p50 / p99 / disk p99, ms | 6.0 / 18 / 38 | 4.6 / 14 / 44 |
| 300,000, on that host | tx/s; p99, ms | 171,000; 15,000 | 300,000; 224 |

The runs on the busy host were of the same change on a slightly older base. No search for the highest rate was made.

## The problem

Three to five cores got one worker, which was the ceiling. And a [light load](light-load.md) paid for up to 4,000 entries a second, and for a flush on every node for each disk commit.

## The design

- Machines of three to ten cores get three workers. They still [leave the loop's thread](threads-by-load.md) only when it is crowded.
- On up to four cores the loop sends the memory log itself, unless delivery is `direct`.
- A `Pacer` spaces entries of the memory log up to 2 ms apart, and another spaces proposals to the disk log up to 20 ms apart. The pause grows with the number of callers that shared the last proposal, and is zero for one.
- A relayed entry may hold a whole beat, up to 64 KiB. A full entry goes at once, so heavy load shortens the beat.

Only the time of a proposal changes. Every answer still waits for an entry that was proposed after its call arrived.

**A pause must not lower the rate.** Callers that wait for each answer would get one call to a beat, and the size of an entry does not tell them from an open load. So the pacer counts calls for at least 50 ms with no pause,
then pauses for up to 40 times as long. If the rate falls by more than chance explains, it stops, and waits twice as long before each new try, up to 8 s.

**Some things skip the pause**, because they are too small a part of the load to show in its rate:

| log | skips the pause |
| --- | --- |
| Both | Everything, while any call waits for the locks of a disk commit |
| Memory | A client that makes one call at a time (`SerialCaller`), [most parts](blocking-code.md#what-was-built) of a locking transaction, a follower's read, and a publish |
| Disk | A run of commits that each follow an answer (`CommitChains`), a schema change, the store's own work, and 32 KiB of commits |

`BeatsTest` shows what these two rules do, in simulated time with three nodes:

| | no beats | beats without the rules | as built |
| --- | --- | --- | --- |
| Entries a second, for 10,000 calls | 4,998 | 496 | 496 |
| Proposals to the disk a second, for 300 commits | 292 | 67 | 63 |
| Calls a second of each of 32 callers in a closed loop | 1,250 | 533 | 1,213 |
| Of a lone caller beside the open load | 1,239 | 494 | 1,334 |
| Of a serial disk writer beside the open load | 548 | 52 | 564 |
| The slowest disk commit, with 100 a second on one row, ms | 4 | 1,332 | 22 |

With real processes, in runs of 4 s:

| | before | after |
| --- | --- | --- |
| Rewrites of a locked row a second, three seats; five | 1,688; 1,712 | 1,650; 1,710 |
| The same with three seats, on the busy host | 1,794 | 1,388 |
| Interactive admissions at 20,000 a second, p50 / p99, ms | 1.4 / 8.6 | 1.7 / 8.3 |
| One caller; 16; 256, on the busy host | 1,227; 14,800; 63,000 | 1,370; 15,300; 115,000 |
| Every call on one key, on the busy host | 371,000 | 403,000 |

The busy host was kinder to the second build, so those rises are no evidence of a gain.

## What each change gains by itself

A trial build, which is not in this history, read its settings from a file. Each figure is 3 s of one run, with everything else as in the first row. The host drifted:
the first row gave 3.1, 2.55 and 3.2 cores within one run, so a difference under half a core means little.

| at 60,000 a second | cores | verdict |
| --- | --- | --- |
| Beats of 2 and 20 ms, the workers on the loop, which sends for itself, and commit notices held for 3 ms | 2.55 to 3.2 | |
| Entries 250 µs apart; 1 ms; 3 ms | 4.6; 3.5; 3.4 | 2 ms. With 3 ms, p99 was 9.7 ms |
| No beat for the disk; 10 ms | 4.0; 2.9 | 20 ms |
| A thread to send entries, in another run | 2.7 to 3.1 | It costs the lock manager 0.15 of a core |
| Commit notices after 1 ms, as they were | 2.7 | Left so, since watchers wait for them |
| Spare followers fed every 16 ms; a bare majority fed at once | 2.6; 2.7 | No gain |
| No `CacheCopier` | 2.85 | No gain |
| Followers gather rows for 8 ms; spare disks fed every 100 ms | 3.0; 3.3 | No gain |
| The loop sleeps without watching its sockets, and wakes twice a beat | 2.2 | The best figure, but not built: such a loop cannot hear what should skip the pause |

| flat out, thousands a second | |
| --- | --- |
| Calls on the loop; on one worker; on two | 243; 262; 350 to 434 |
| Two workers; three, with the loop sending | 374, 384; 437, 456 |
| One batch for each pass of a worker; 16 | 419; 434 |
| Workers that nap for 500 µs; no helpers on followers | 416; 397 |
| Relayed entries of 16 KiB; 256 KiB; no relays | 405; 414; 343 |

At 300,000 a second, relayed entries of 16 KiB took 9.7 cores, of 64 KiB 9.0, and of up to 128 KiB 8.3 to 8.9. With two workers, the median second's p99 was 12 ms or more with a thread to send entries,
and 7 to 34 ms without it. The second run had a quieter host, and one collector thread fewer.

## What it still costs, and what is next

- A caller that waits for each memory commit, on a client that also carries an open load, keeps to the beat.
- A change reaches a watcher later: it waits for its beat, and then up to 1 ms for the notice of its commit. This was not measured. Nor were cold disk rows, failovers, or nodes of two, four or five cores.
- Flat out, the workers use two of the three cores, about 4.5 µs a call. The path of a call is now the limit.
- At 60,000 a second the lock manager still uses 1.1 cores. It used 0.7 to 1 in the trial, where the workers had to stay on the loop. `Spread` probably takes a beat's burst for crowding.

## Against 0.5.0

Three alternating runs of 20 s at 60,000 a second, on three cores a node with TLS. No call failed, and no answer was wrong. The gain is smaller than in the single runs above, and p99 is now close to its limit.

| | cores, nine nodes | p50, ms | p99, ms | disk p99, ms |
| --- | --- | --- | --- | --- |
| f52f015e | 5.8, 5.9, 6.4 | 2.0, 1.8, 2.0 | 7.0, 6.2, 6.9 | 13, 13, 13 |
| 5a63b998 | 4.0, 3.7, 4.6 | 3.3, 3.3, 3.7 | 8.0, 7.9, 9.3 | 30, 30, 35 |

Flat out, f52f015e made 185,000, 214,000 and 201,000 a second, and abd8c4aa made 335,000, 371,000 and 421,000. The longest gaps were 21, 10 and 11 ms against 19, 111 and 94. Those two long ones were not traced.
