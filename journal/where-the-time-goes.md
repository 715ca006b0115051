# Where the time goes at full size

## The question

The target is nine voters with TLS in three zones, holding 100 million devices. That is 250 GiB of nodes, so one machine has held only three of them, with no network between.
With nine on machines of their own, how long do the load, the wave, a failover at peak, a lost zone and a rejoin take, beside the least that those machines could need? Are the machines computing, sending, on disk or waiting meanwhile, and which finish last?

The smallest cluster that answers it has nine machines of 32 GiB, and one for the driver, which keeps 32 B for each of 196 million client IDs.

## The machines and the method

Ten virtual machines had eight AMD EPYC cores and 32 GiB each. The nodes ran with TLS, `--rack` and `--memory 28g`, and the driver stood outside the three zones. **They are poor machines**, and speeds differ between them and from minute to minute.

| measured with no node running | |
| --- | --- |
| A round trip through their tunnelled network, inside a zone too | p50 1.7 to 2.4 ms, p99 28 to 58 ms |
| One TCP connection | 47 to 229 MB/s, and 167 on average |
| Two or three into one machine | 330 to 430 MB/s |
| Touching new huge pages | 480 to 2,070 MB/s |

Their hosts also took up to half of a machine's time under load, which is the *steal* below. Nothing is subtracted.

[`scripts/Stages.java`](../scripts/Stages.java) loaded the wave once and ran the phases in turn, with `--devices 100000000 --threads 4 --peak-in-flight 24000`. The default of 4,096 open calls is too few for such round trips.
Each second, every machine recorded the kernel's counters for itself and for each thread, and its node's metrics. Twenty times a second it noted which system call the node's loop was in.

- **Computing** is the node's user time, with TLS. **Sending** is all other processor time, which is nearly all sockets, wake-ups and the tunnel. **Pages** is the kernel's time in the thread that touches new memory.
- **Disk** is the time that cores idled with a write outstanding. The shares are of all eight cores, up to the 90% mark.
- A node has finished a phase of calls when it has applied the last entry, which is known to a second.

## The first table

One run of a5467295. It ended with `verify` and the check of every row. No call failed, no answer was wrong and no lease was lost.

| phase | took | least | how the least was counted | half, 90% and the last of the machines, s | half, 90% and all of the calls, s | p50 / p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Load: 126 million calls | 653 s | 180 s | The lock manager's machine spent 11.4 µs on a call, and has eight cores. The links alone need 61 s | 652, 652, 652 | 319, 605, 649 | Not timed; a commit took 30 on average |
| Wave at 60,000 a second, for 30 s | p50 17.6 ms | 3.6 ms | Two round trips | All within 1 s of the end | | 17.6 / 51 |
| Flat out, for 20 s | 227,000 a second | 670,000 | 11.9 µs a call, on eight cores | The same | | 81 / 366 |
| The lock manager is killed at 170,000 a second | No commit for 287 ms | 7 ms | Four round trips: the death, the vote, the registration and a call | They follow the new one after 0.18, 0.21, 0.21 | The slowest call took 451 ms | 168 / 423 in the worst second |
| That node rejoins, at 60,000 | 135 s | 61 s | 24.7 GB at the 405 MB/s that its two neighbours could send it | 135 | | 12 / 24 in the median second; p99 575 in the worst |
| The lock manager's zone and three brokers are cut off: 40 million calls beside the 60,000 | **579 s**, and no commit for 398 ms | 65 s | What 670,000 a second leave beside the wave | 580, 580, 580 | 374, 506, 579 | **389 / 9,028** |
| The zone's three nodes rejoin together | 244 s | 89 s | 74 GB from five followers at 167 MB/s | 244.1, 244.5, 244.5 | | 38 / 108 in the median second; p99 11,338 in the worst |

| percent of the cores | computing | sending | pages | disk | waiting for the host | idle | the loop runs / waits for messages / waits for its workers | mean commit, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Load: lock manager | 15 | 12 | 1 | 0 | 7 | 64 | 42 / 56 / 2 | 30 |
| Followers | 7 | 10 | 1 | 0 | 18 | 64 | 34 / 64 / 1 | |
| Wave: lock manager | 14 | 18 | 0 | 1 | 9 | 57 | 59 / 41 / 0 | 5.7 |
| Followers | 5 | 10 | 0 | 1 | 14 | 68 | 38 / 62 / 0 | |
| Flat out: lock manager | 21 | 13 | 0 | 1 | 2 | 63 | 50 / 49 / 1 | 32 |
| Followers | 9 | 12 | 0 | 1 | 18 | 61 | 40 / 58 / 2 | |
| The 3 s after the kill: new lock manager | 25 | 18 | 0 | 1 | 25 | 31 | 61 / 32 / 7 | 24 |
| Followers | 9 | 10 | 0 | 1 | 19 | 62 | 40 / 57 / 2 | |
| Rejoin: the joiner | 14 | 14 | 6 | 1 | 4 | 61 | 47 / 50 / 3 | 12 |
| Followers | 7 | 11 | 0 | 1 | 20 | 61 | 50 / 49 / 1 | |
| Lost zone: lock manager | 17 | 15 | 0 | 1 | 31 | 36 | 61 / 28 / 11 | 35 |
| Followers | 6 | 9 | 0 | 1 | 15 | 70 | 30 / 69 / 1 | |
| Three rejoin: the joiners | 11 | 13 | 4 | 1 | 16 | 56 | 48 / 49 / 3 | 29 |
| Followers | 8 | 12 | 0 | 1 | 23 | 57 | 55 / 41 / 4 | |

**The machines mostly waited, and for each other.** No machine worked for half of its time. Under overload a commit took 30 to 35 ms where the network needs 2, and the lock manager let no more calls in meanwhile.

**Why the last were last.** There is no tail of machines, since all apply one log and none fell a second behind. A slow machine shows in everybody's time instead.

| phase | who set the pace |
| --- | --- |
| Load, flat out | Calls queued, so the followers took turns as relays. Each entry then passes through one of the lock manager's two neighbours, and one of those lost 49% of its time to its host in the load, and 46% flat out |
| Wave | The driver's machine lost 45% to its host. Of the median 17.6 ms, a commit is under 6 |
| Kill | All followed the new lock manager within 50 ms of each other. Its threads then waited 1.2 s a second for a core, though 2.5 cores were idle, since these guests' scheduler packs threads together |
| Rejoin | One of the two sources lost 32% to its host, and its loop ran for 80% of the time. The stripes keep step |
| Lost zone | A commit needs four of the five followers, and rotation adds its relay's stalls. The lock manager had 31% steal, and its sweep of the dead brokers' rows stopped the workers about 230 times a second or more |
| Three rejoin | They ended within 1.2 s of each other, so their shared sources set the pace. Two of those lost 45% and 36% |

The commits of 30 ms raise a second question: is it the way that entries travel, or the window? Another nine machines, with few devices, switch each of them within one run.
