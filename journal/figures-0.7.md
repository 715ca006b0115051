# The figures of 0.7.0 and earlier

These stood in the manual until 0.8.0, and are of several builds. [Performance](../docs/performance.md) has the present ones.
Unless a section says otherwise, nine nodes and the driver share one virtual machine with 32 AMD EPYC cores, over loopback, with default settings and two million devices.
The driver checks every answer. None was wrong, and no call failed. A range is the lowest and the highest of the runs. The machine's host has other tenants, and on a busy day the top rates have been half of these.

Commands are arguments of `./twinlog bench measure`, unless they name a script. [Benchmarks](../docs/benchmarks.md) defines the workloads, and [Feature timings](../docs/feature-timings.md) times single requests.
[The targets of 0.6](targets-0.6.md) have the build of each figure, and the single runs.

## Small machines

Each node has three cores of its own and TLS, and the driver has the other five cores. To get that, add `--cores-per-node 3 --tls --server-flag=--delivery=auto`. A run of the wave lasts 20 s, and begins just after loading. Cores are counted in its second half.

| Measure | Figure | Runs | Command |
| --- | --- | --- | --- |
| Highest rate with p99 within 10 ms | 345,000 to 393,000 tx/s | 3 | `find-max` |
| Five minutes at 300,000 tx/s | p50 2.9 ms, p99 7.0 ms, slowest call 28 ms | 1 | `wave --rate 300000 --seconds 300` |
| Flat out | 499,000 to 562,000 tx/s | 3 | `peak --seconds 20` |
| Flat out on two cores a node | 320,000 tx/s | 1 | `peak --seconds 20 --cores-per-node 2` |
| Cores used by all nine nodes at 60,000 tx/s | 3.1 to 3.6 | 3 | `wave --seconds 20` |
| p99 at that rate | 5.3 to 6.2 ms, and 27 to 28 ms for disk commits | 3 | The same |
| Three lock managers are killed at 180,000 tx/s | Slowest call 0.28 to 0.49 s; no commit for up to 0.1 s | 2 | `kills --rate 180000` |

A cluster is slowest in its first half minute under load. Near capacity a queue drains slowly, so plan on well under the highest rate.

## Fleets

These are on small machines too, under the wave at 60,000 tx/s unless the command sets another rate. The runs of `zone-loss` and `power-cut`, and some of `rejoin`, ended before their last check of the tables.

| Case | Figure | Runs | Command |
| --- | --- | --- | --- |
| The lock manager is killed under 5,000 clients with leases | The slowest call takes 0.8 to 0.9 s, and no lease ends | 2 | `fleet` |
| 10,000 watches and 25 mirrors | p99 lag 9 ms | 1 | `watch-cost --devices 1000000` |
| A node with such watches is killed; is frozen | Worst lag 22 ms; 424 ms | 1 each | `watch-kill`, `watch-freeze`, with `--devices 500000` |
| A third of the nodes and brokers fall silent, under ten million connections | Every device is back and seen by its watchers after 27 s | 1 | `zone-loss` |
| Five nodes are killed, and started 2 s later | No commit for 5.1 s. Every device is back 16.5 s after the kill | 1 | `power-cut` |
| One of 300 credentials floods nodes of two cores, in six ways | The others' p99 is 12 to 48 ms in memory, and 17 to 91 ms on disk | 1 | `tenants --cores-per-node 2` |
| A node restarts, with ten million devices | Ready after 10.4 to 13.6 s | 3 | `rejoin --devices 10000000 --memory 6g` |
| The same with 50 million, on three seats | Ready after 33 s | 1 | `rejoin --nodes 3 --devices 50000000 --memory 16g` |
| A million disk rows of 500 B are loaded; then indexed | 41 MB/s; 230,000 rows/s. The p99 of a wave of 20,000 tx/s rises from 4 ms to 27; to 17 | 1 | [Three seats, no TLS](bulk-disk-work.md#the-result) |
| One agent of two cores admits devices | 30,000 a second with a p50 of 3 ms. At most 48,000 new IDs, or 39,000 takeovers | 1 | `scripts/bench-agent`, which starts its own three nodes |

## All nodes on 32 cores

With all the cores shared and no TLS, three runs of `peak --seconds 8` made 788,000 to 894,000 tx/s, with a p99 of 14 ms. Three on a busier host made 661,000 to 783,000. One run of `find-max`, on a busy host, held 559,000 tx/s with p99 within 10 ms.

## Failures

The wave runs at 350,000 tx/s on 32 shared cores, on build 1a76e261. The commands are `failover`, `freeze` and `handover`, with `--rate 350000`.

| The lock manager is | No commits for, ms | Slowest call, ms |
| --- | --- | --- |
| Killed | 68 to 104 | 203 to 363 |
| Frozen | 471 to 555 | 628 to 773 |
| Told to stop | 56 to 77 | 203 to 270 |

Smaller machines need longer to work off the calls that waited.

## Blocking code

Here each admission is a plain `db.transact` on a virtual thread of its own. The first two rows are of build 082acf45.

| Load | Rate, tx/s | p50, ms | p99, ms | Method |
| --- | --- | --- | --- | --- |
| Three reads, a write and a busy counter | 150,000 | 6.6 to 9.0 | 22 to 30 | Six runs of 5 s on three clusters, after lower rates. A million rows, nine clients, and ZGC with a touched heap of 4 GiB |
| The same | 60,000 | 2.4 to 3.1 | 9.7 to 10.9 | Three such runs |
| The whole wave, with TLS and 40 brokers | 90,000 | 3 to 4 | 8 to 12 | Each second of one run of `blocking`, for 20 s |
| The same, on three cores a node | 7,500 | 2.6 to 2.7 | 9 to 18 | Four runs of 20 s. The nine nodes used 3.0 to 3.1 cores |

At 120,000 a second the hottest client ID falls behind, since each of its writers waits for the last one's commit. Started cold at 60,000 a second, the wave needed 10 s to bring p99 within 50 ms, in one run.

## Cold disk tables

Nine virtual machines of four cores were offered 60,000 calls a second that each read a disk row. A tenth also made a short scan. The table had 12 GB, and was dropped from the page cache twice a second.
In one run of 400 s every call succeeded, with a p50 of 0.4 s and a p99 of 2 s. Each disk could do about 100,000 random reads a second.
With a warm table of 2 GB, p50 was 6 to 26 ms. With disks [limited to 5,000 reads a second](after-a-failover.md#cold-disk-tables), the cluster committed 17,000 to 29,000 a second and refused the rest.

## Other stores

`scripts/compare` sends the claim to nine servers of each store through one driver and checker.
[Benchmarks](../docs/benchmarks.md#other-stores) says how each store is set up and what it is spared.

In one run with `--stores twinlog,aeron --peak --seconds 10`, Twinlog made 784,000 claims a second, which is 0.59 of Aeron Cluster's 1,319,000.
The last run of all six stores, with `--seconds 5`, was on build 082acf45 and another host:

![The p99 latency of each store against its rate](peers.svg)

| Store | Flat out, claims a second | CPU-seconds for 100,000 | p99 at 60,000 a second, ms |
| --- | --- | --- | --- |
| Aeron Cluster, batched | 1,830,000 | 1.07 | 1.4 |
| Twinlog | 878,000 | 2.50 | 2.1 |
| SOFAJRaft, batched | 493,000 | 2.45 | 14 |
| Hazelcast, batched | 307,000 | 5.14 | 124 |
| Valkey with `WAIT` | 81,000 | 9.94 | 1.7 |
| etcd with no fsync | 6,300 | 371 | |

Valkey has reached 257,000 on another day, so its figure here may be low.

## Separate machines

These are single runs on nine virtual machines. The first two rows are of [d741a283](three-zones.md), and the others of builds shortly before 082acf45. Their network is tunnelled, with a round trip of 2 ms or more.
Nothing has been measured on a real LAN. Above 75,000 tx/s, or on a narrow link, [followers pass the log on](../docs/consensus.md#the-leaders-link) for the lock manager.

| Measure | Figure | Conditions |
| --- | --- | --- |
| The wave at 60,000 tx/s in three zones, two runs | p50 14 and 15 ms, p99 25 and 28 ms; 27 MB/s between zones | Four cores each, TLS, round trips of 3 to 4 ms |
| The same, flat out | 309,000 tx/s; 152 MB/s between zones | 24,000 calls in flight |
| The wave flat out | 579,000 tx/s | Eight cores each, 24,000 calls in flight, 20 s |
| The same with the default 4,096 calls in flight | 380,000 tx/s | The round trip is the limit |
| Every link is capped at 500 Mbit/s | About 255,000 tx/s | Six cores each, `--workers 2`, 100,000 devices |
| One follower's link carries only 80% of the log | No change in rate or latency | The same, at 60,000 tx/s |
| The lock manager's link turns slow or lossy | The lead moves in about 4 s | The same machines |
| A restarted node is ready, at 60,000 tx/s; at 250,000 | 6.1 s; 9.3 s | The same machines, with two million devices |

The journal's entries on [the log's flow](one-controller.md) and [the appliers](appliers.md) describe these runs.
