# Credit and fair shares

**Result.** A node shares its workers, its disk log and its disk reads by credential. The lock manager tells each client how many calls it may send, and the client no longer guesses that.
It is not yet one rule: the client still has a window for interactive transactions, rations for refused calls, and turns for long transactions and hot rows.

## The problem

`bench measure tenants` has 300 credentials make 2,000 calls a second, while one more floods from 32 connections. Turns went by connection, and one credential could put 16 MiB into the disk log ahead of everybody.
On eight crowded cores the others' p99 was 0.5 to 4.7 s in memory and 6 to 10 s on disk under five of six floods. 95 of their calls failed, and the lead moved three times.

## Turns

| Part | What it does | Its gain alone, in a test |
| --- | --- | --- |
| `FairQueue` | Serves the credential with the least work, then its client with the least | Beside 20 connections, one got half of the commits, where it got a twentieth |
| The same queue in `StoreReader` | Disk reads take turns | A cold read waited for under 100 of another's 200 calls, and before for 180 |
| A rest after a long run | A commit needs the thread several times, and met a long run each time | Beside counts of 10 ms, a commit took under 15 ms, against 22 |
| `StageQuota` | While two credentials use the disk log, each has in it only what passes without a queue | Under 50 commits ahead, against 1,000 |

Work is counted in rows, and not timed, so that the simulator sees the same turns. Runs are not cut into slices: a transaction holds latches, and its reads must be of one moment.
The rest costs a flood of long runs up to a third of its rate while others are active.

The rest first applied to the queue for disk reads too, where nothing ends it, and all disk reads hung (b0bfd3a6). `CollapseTest` showed it, but had not been run on that commit.

## Credit

The client's window inferred the node's queue from the times of answers. It needed rules for calls that were overtaken, stuck or lucky. The node sees the wait itself.
So `Credit` grants what a client's turns have lately taken in a fifth of its timeout, or twice that while nothing waits. It counts all the calls of a connection, so a later grant replaces an earlier one.

- Calls that wait for the disk have left the queue, so they used no credit. `DiskBacklog` stops taking a session's calls while many do, unless the disk has stopped.
  It was written for a failure whose cause turned out to be another: the client had stopped noting when it sent a call.
  A test of its own then showed that it took one slow flush for a stopped disk. With a second of patience, 16,000 writes to a slow disk meet no refusal.
- After a failover under 5,000 clients, one slow round cut a client's credit to four calls, while a round trip took 0.8 s. It now falls below 64 only when waits come near a deadline.

## The queue in the client

Calls stay in order, so serving the newest first was ruled out. `LoadShedder` refuses the old ones instead, once a call has died in the queue, or the client is full, or three seconds of overload have queued more than one timeout can serve.

A forecast from the queue's length alone was tried first. It refused a patient burst after two seconds of refusals, and another that had only just begun to be served.

`CollapseTest` gives each step a cost in the simulator, and offers ten times the peak of 120 callers. One seed, with timeouts of 300 ms and of 10 s:

| Calls | Share of that peak | Slowest call from 2 s afterwards, ms |
| --- | --- | --- |
| Memory writes | 1.07, 1.07 | 2, 2 |
| Disk writes | 1.03, 1.10 | 8, 8 |
| Scans on the lock manager | 1.02, 1.03 | 1, 1 |
| Scans on any node | 1.98, 2.19 | 2, 34 |
| Interactive transactions | 1.14, 1.16 | 5, **3,140** |

In the last case one client had a worker to itself, and its backlog of 4 s of overload could be served in time. The test now uses 4 s for the longer timeout. Calls ended up to 25 ms after their deadlines, which is the client's tick.

## Followers

Holding the log to the slowest follower [gave a p99 of 12 s](one-controller.md#the-problem). Doing so only while callers queue is not enough, since the pause itself makes them queue.
`FollowerThrottle` therefore pauses for at most a third of the time. A load under two thirds of the peak then always drains, and the pauses end.

## On real processes

With the turns and the credit, but before the rest and the turns for disk reads, the tenants' p99 on crowded cores was 119 to 315 ms in memory and 209 to 493 on disk. No call failed, and the lead stayed.
The flood of disk writes got 45 calls a second through, where it had got 400.

The rest of these are single runs on cores that other work shared.

| Case | Before | After |
| --- | --- | --- |
| p99 in the second second after 20 s at about five times the capacity | 10 s | 6 ms |
| `patient-storm`: the share of the peak, and the slowest call afterwards | | 0.88, 15 ms |
| 5,000 plain clients and three nodes on four cores: seconds until all are served after a kill | 8.2, 1.3, 8.6 | 4.4, 3.9, with kept attaches in their first form |
| 5,000 TLS clients on eight cores: a busy client's gap | | 16.5 and 6.1 s in that form, and 115 leases ended in the first run |

A later run of that last case shared its cores with seven busy threads. The lead kept moving while the clients connected, and 1,000 leases ended before any kill.

## Bulk calls

The rest was kept by each worker, and two cores have six workers. While a flood rested on one it ran on the next, so the thread never rested. Calls under 12,000 rows of work never caused a rest at all.
`BulkLimiter` replaced it. While another credential makes small calls, one credential's calls of 250 rows of work or more get a third of the threads' time, on all workers together. That time is measured, since the count of rows is several times too low for disk writes.

`FloodTest` has two workers on one simulated processor. These are the small calls' p50 and p99 in ms:

| | Scans | Counts | Bulk writes | Disk writes |
| --- | --- | --- | --- | --- |
| A rest on each worker | 17, 29 | 12, 21 | 9, 15 | 8, 12 |
| One account for the node, paid after each run | 1.1, 2.4 | 1.0, 22 | 1.0, 13 | 1.1, 2.4 |
| Paid before each run | 1.1, 2.3 | 12, 22 | 1.0, 10 | 1.1, 2.4 |
| **And one large call of a session in the queue for large runs** | 1.1, 2.3 | 1.8, 6.2 | 1.3, 4.1 | 1.1, 2.4 |

The flood of scans lost half of its rate, and that of disk writes nothing. Calls that had joined the queue for large runs held a place, and so could not rest. That is what the last row cures.

Limiting bulk calls for the sake of another client of the same credential was written first, and dropped. Under overload, clients that mix both kinds would have limited each other to a third of the node.

A session whose last call was bulk now gets one call in a turn. With it, the peak of disk writes of 50 rows in `CollapseTest` rose from 98 and 230 a second, for the two timeouts, to 388 and 401. Their share under overload rose from 0.89 and 0.83 to 1.14 and 1.11.

`bench measure tenants` ran once on each version, on three nodes of two cores each. Other work took half of those cores or more, and more in the first run, so this shows little:

| p99 in memory, ms | Calm | Calls | Scans | Counts | Bulk writes | Disk writes | Disk counts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0c743ac8, where the lead moved twice | 76 | 512 | 7,315 | 109 | 398 | 279 | 436 |
| db722bc2 | 28 | 137 | 78 | 103 | 114 | 124 | 151 |
| 01c04483 | 35 | 768 | 39 | 41 | 163 | 44 | 188 |

The target of 50 ms is not shown. `BulkLimiter` does nothing against small calls, and that flood also comes first, while a follower warms up on both of its cores.

## What credit does not replace

Each was switched off in turn. Credit counts the calls that the node takes, and a refusal takes one quickly. So wherever the node must refuse to let other calls pass, credit grows just when it should shrink.

| Switched off | Result |
| --- | --- |
| The client's rations of refused calls | The simulator, where a refusal is nearly free, showed nothing. `cold-storm` kept 0.03 of its peak, against 0.64, in one run each |
| The forecast of the wait for disk reads | Calls with timeouts of 300 ms got 41% of what patient ones did, against over 90% |
| The forecast in `AdmissionQueue`; the lower limit in `DiskBacklog` while waits are long | No scenario failed for these. They stay, since none overloads a slow disk log with short timeouts |

Having the node take no more of a session's calls after a refusal, until one had been served, gave 0.68 in `cold-storm`. That is within the noise, so it was not kept.

**Still missed.** Cold reads keep two thirds of their peak on crowded cores. Scans on any node kept 0.83 in one seed of `CollapseTest`. The guess was that a follower stands idle while clients avoid it. It was wrong: all three were [busy refusing reads](bugs/refusing-reads-takes-a-nodes-time.md), which is fixed.

On 11f9ce58 and a few later commits, 5,000 plain clients and three nodes shared four cores with other work. After one kill all were well in 3.5 s, the slowest call took 2.3 s, and no lease ended.

## Scans of the disk

On a quiet machine, with nine nodes of two cores, one run of `bench measure tenants` on cfc82b9d gave:

| p99, ms | Calm | Calls | Scans | Counts | Bulk writes | Disk writes | Disk counts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| In memory | 7.5 | 47 | 17 | 21 | 29 | 28 | **68** |
| On disk | 10 | **89** | 26 | 31 | 47 | **66** | **85** |

Disk counts escaped `BulkLimiter` in two ways. A count's first run only asks for rows, so it passed for a small call, and the session's next calls began without a rest. And the readers' time was free.
Such a run now counts as neither size, and a bulk call pays 4 ns for each byte that it fetched. In `FloodTest` the small calls' p50 fell from 2.7 to 0.8 ms and their p99 from 4.1 to 2.0. The flood lost two thirds of its rate.

The two doubtful mechanisms were switched off again, now under a slow disk log. Without the forecast in `AdmissionQueue`, calls with timeouts of 300 ms did as well, with 30% more refusals.
The lower limit in `DiskBacklog` changed nothing, but these calls were too small to reach it. Both stay. That scenario found [another bug](bugs/busy-workers-starve-publishing.md).

## A busy disk row

After an outage on crowded nodes, the wave took minutes to catch up, and calls were refused because hundreds waited for one lock. That looked like a collapse that feeds itself.
On three real nodes the line was for a row of the wave's permissions, and all was normal 15 s after an outage of 23 s. In the simulator a row with 15 s of backlog made 44 to 49 commits a second throughout, with or without refusals and timeouts.
So it is probably the row's ceiling of one commit for each round of both logs, and a backlog drains only by what is spare of that. `CollapseTest` keeps the case. Several commits of one row in a flush would need its lock to go before its publish.
