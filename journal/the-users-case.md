# The users' own case, at full size

## The questions

The first users run nine nodes of 2 GiB, with two million devices, 60,000 transactions a second, and 40 GB of disk tables. No run had put those together.

1. Is a node's memory level after an hour of churn, do disk commits go on without a pause, and do the folders keep their documented sizes?
2. With large disk tables and the wave running, what do a failover, a wiped node, a backup, `verify` and a standby's first copy cost?
3. Under two to five times the capacity, with a slow follower, a lost zone, large rows and 5,000 clients, does every node and lease live, and is all well soon after?

One machine of 32 cores cannot say. Nine nodes of three cores fill it for the whole hour, its disk holds nine copies of 6 GB at most, and its nodes share one page cache and one disk.
The smallest cluster that answers is nine machines of three cores for each of the first two questions, side by side, with their drivers, and three small ones for the standby while it copies. The third question reuses the first nine.

## Result

The churn and the large tables gave no wrong answer, and no node ended in any run. The largest resident size was 1,970 MiB.

| what failed | now |
| --- | --- |
| `log/` passed its 512 MiB, for two reasons | [Fixed](bugs/the-log-passes-its-documented-size.md) |
| A backup ran at 14 MB a second | [Fixed](bugs/a-backup-over-tls-is-slow.md) |
| `verify` said nothing for ten minutes | [It speaks now](bugs/verify-says-nothing.md), and is [still slow under load](bugs/whole-table-jobs-are-slow-under-load.md), as is a standby's first copy |
| 260 healthy leases ended in a failover under overload with 5,000 clients | [Open](bugs/z4-a-failover-on-starved-nodes-is-slow.md) |

## The machines

Each node had a virtual machine with three cores, 12 GiB and 24 GB of disk, and default settings with TLS and three racks. Each case ran once.
**They are poor machines.** Their tunnelled network has a round trip of 2 ms or more, and took about one of a busy lock manager's three cores. The hosts took 1 to 14% of the churn's time.
So the latencies say little about a real network. The runs took 108 core-hours.

## An hour of churn

Commit 3927fb3f ran `scripts/Stages.java --fresh-ids --drift-seconds 400 --threads 2 60000:3900`. One more client made 20 disk commits a second. Sizes were sampled every 2 s.

| measure | figure |
| --- | --- |
| Calls | 60,000 a second for 65 minutes. None failed, no lease was lost, and `verify` found all nodes the same |
| p50 and p99, ms | 18 and 82 in memory; 34 and 128 on disk |
| The longest time with no disk commit | 150 ms in the wave. The lone client once waited 448 ms, when the lead moved |
| Seconds with p99 over 500 ms | 14. The slowest call took 5.7 s |
| The most resident, of each node | 1,753 to 1,845 MiB |
| `tables/` | It grew steadily to 1,121 MiB, as its change log filled |
| `log/` | 529 to 650 MiB once it was full, **against 512** |

The lead moved six times for stalling links, and 13 of those 14 seconds came before or after two of the moves. The tables swing between 390 and 610 MiB with the drift, so memory is compared by each period's peak:

| MiB, in periods of 400 s | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| An heir from the start | 1,725 | 1,765 | 1,784 | 1,789 | 1,791 | 1,797 | 1,797 | 1,800 | 1,807 | 1,804 |
| One from the second period | 1,623 | 1,777 | 1,789 | 1,787 | 1,793 | 1,796 | 1,791 | 1,795 | 1,795 | 1,798 |
| One from the fifth | 1,622 | 1,626 | 1,630 | 1,636 | 1,816 | 1,800 | 1,793 | 1,797 | 1,798 | 1,798 |

An heir takes about 170 MiB more than another follower. Apart from that step, these three changed by −2 to 7 MiB in the last half hour. That is nearly level, but [proves nothing about days](bugs/the-bound-on-memory-is-not-shown-for-long-churn.md).

## Large disk tables

**The disks allowed 18 GB, and not 40.** That was 38 million rows of 200 to 500 random bytes, 28 million of them with scattered keys, and a full change log.
The first four rows ran on 3927fb3f. The rest had the first fix of the log and that of [a broken copy](bugs/a-broken-copy-of-a-long-change-log-begins-again.md), and ran under the wave at 60,000 a second with a million users.

| step | took | the wave's p99 in the median and the worst second, ms |
| --- | --- | --- |
| Loading 14 GB, with no wave | 23 minutes, at 10 MB a second. The lead moved seven times, and no call failed | |
| Eight nodes are killed, and start with no page cache | Ready in 5 s | |
| The wave with a user for each device, so that nearly every admission misses the cache twice | **It got 49,000 of 60,000.** The lock manager's cores were full. In 71 s, 1,432 calls failed | p99 16,900 over the run |
| `verify`, with no wave | 120 s | |
| The wave alone | | 107, 618 |
| Every page cache is dropped, and the lock manager killed | No commit for 253 ms, and caught up after 11 s. The killed node was ready 10 s after its start | 119, 2,298 |
| A node is wiped, and its source killed at three quarters | Ready in 164 s. The copy went on from another node within a second | About 120, 564 |
| `verify` | **Given up after 600 s.** The lead had moved 46 s after its start, and moved again before it ended | 135, 6,365 |
| `verify` again, beside the next two | **839 s.** All nodes were the same | 145 to 182, 756 |
| A backup of 16.8 GB | **4.5 GB in 328 s**, and then 175 s in all with the fix. It was not restored | 159 to 182, 976 |
| A standby's first copy, on three nodes | **27 minutes**, at 5 to 8 MB a second. The wave ended after 21 of them, and the rest went at about 20. Its link was restarted once | The same |

In those 39 minutes of the wave no call failed and no lease was lost. The standby's nodes agreed with each other, and had as many rows as the primary in the four tables that were no longer written and were compared.
The most resident was 1,970 MiB, on a node that had led. `log/` reached 1,053 MiB during the load on the old build.
After the first fix it stayed near 460 MiB, but two nodes that had been restarted passed 670, which showed the second cause.

## Overload

Commit 37e3bdb0, on a new cluster. 5,004 clients with leases of 10 s made 1,000 calls a second in all. Two **modest clients**, with leases of 3 s, wrote to memory and to disk.
Nine more clients flooded calls of 30 rows, with timeouts of 10 s. Beside the crowd, the cluster took about 8,000 of those a second.

| offered, as a multiple of the capacity | got, a second | the modest clients' worst p99, ms | well again after |
| --- | --- | --- | --- |
| 2 | 5,400 to 11,100 | 458 | 2 s |
| 5, with one follower's link at 100 Mbit/s | 5,800 to 10,000 | 611 | 1 s. The follower fell out, and had its copy 5 s after the flood |
| 5, and the lock manager's rack is cut off for 30 s | 3,500 to 10,800 | 974 | 1 s. The rack had its copies 5 s after its return |
| 4, in memory rows of 100 KB | 16 to 690 | 832 | 4 s |
| 5, in disk rows of 100 KB | 15 to 180 | 918 | 3 s. 13 of the flood's calls ended as unknown |

In those five no call of another client failed, and no lease ended. The large rows' multiples are of a capacity that was measured without the crowd. The lead moved once in each of those two.

**A harder run came first, and failed.** Its rates were chosen before the crowd's cost was known, so it offered 5 and 12 times the capacity, and three quarters of it between floods.
It passed 5 times, 12 times, and 12 times with a follower at 200 Mbit/s. In the fourth flood the lock manager, 15 s in office, fell silent for a moment, just as a rack of followers was cut off.
The node that took over had no standby connections. It needed 12 s for the crowd's handshakes, with its cores full and a sixth of their time taken by its host.
The modest clients reached it last: 1,136 of their calls failed, and both leases ended. So did 258 of the crowd's. That node then carried only 4,000 calls a second until it lost the lead.

## Not run

Tables of 40 GB, a restore of the large backup, churn for longer than 65 minutes, and the log's second fix on these machines.
