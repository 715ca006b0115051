# The targets of 0.6, met and missed

The old version is f52f015e, release 0.5.0. Unless a row says otherwise, nine nodes have three cores each of one machine with 32 AMD EPYC cores, with TLS, default settings and two million devices.
Each commit runs its own load driver, so the driver's gains are not separated.

An old figure in *italics* is the one from which the target was set. It was not taken beside the new one, and some are from fewer cores. "Crowded" means that other work shared the cores.
Each verdict links to the entry that has the bottleneck and the attempts.

## The wave

| Measure | Target | Old | Figure | Commit | Runs | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| Highest rate with p99 within 10 ms, thousands a second | 400 | 142, 117, 106 | 393, 345, 391 | 1be3f094 | 3 | [Missed](after-loading.md), at 3.4 times the old median |
| p99 in five minutes at 300,000 a second | 10 ms | Beyond its peak | 7.0 ms | f7ab8be1 | 1 | [Met](tail-latency.md) |
| Flat out, thousands a second | 600 | 198, 222, 234 | 499, 562, 520 | 22697568 | 3 | [Missed](after-loading.md#what-is-left) |
| Flat out on two cores a node | 400 | Not measured | 320 | 5fd12f1e | 1 | [Missed](thread-per-core.md) |
| Cores of all nine at 60,000 a second | 2.8 | 6.54, 6.40, 6.36 | 3.55, 3.10, 3.07 | 1be3f094 | 3 | [Missed](after-loading.md#what-is-left), though it is the half that 2.8 stood for |
| p99 at that rate, ms | 10 | 8.4, 7.2, 6.5 | 6.2, 5.5, 5.3 | 1be3f094 | 3 | [Met](entry-ring.md) |
| p99 of disk commits at that rate, ms | 40 | 17, 18, 13 | 28, 27, 27 | 1be3f094 | 3 | [Met](beats.md), and slower than before |
| Slowest call in three kills at half the highest rate | 0.3 s | *0.3 to 0.8 s at 120,000* | 0.49 and 0.28 s, at 180,000 | 5fd12f1e | 2 | [Missed in one kill of six](after-a-failover.md), which was not traced |
| Highest rate within 10 ms with all nine on 32 cores, no TLS, thousands a second | 1,200 | *644 to 749* | 559, on a host that stalled | bdec3147 | 1 | [Missed](wave-limits.md). No old search was made beside it. Flat out, the median is 7% below the old one |
| Claims flat out, as a share of Aeron Cluster's | Over 1 | *0.55* | 0.59 | bdec3147 | 1 | [Missed](call-path.md) |
| Cores for 7,500 blocking transactions a second | 2.5 | 7.01, 6.91, 7.03 | 2.96, 3.00, 2.95; 3.13 | 1e3ba068; 5fd12f1e | 3; 1 | [Missed](blocking-code.md) |
| p99 of the blocking wave at 120,000 a second, on 32 cores | 20 ms | *12 to 20 ms at 60,000* | 881 ms. It was within 20 for 14 s, and then fell behind | 5fd12f1e | 1 | [Missed](blocking-code.md) |
| Time until its p99 is within 50 ms, from a cold start at 60,000 | 10 s | Not measured | 10 s. It was 14 and 12 s on 1e3ba068 | 5fd12f1e | 1 | [Just met](blocking-code.md), in one run |
| The lock manager's garbage for a transaction | 50 B apart from TLS | *970 B* | 77 to 120 B with TLS, at about 420,000 a second | bf172ce6 | Trial runs | [Missed](after-loading.md#what-is-left) |
| Its full collections | None | Not measured | None in runs of 40 s. Flat out, the old generation grows by 0.3 to 0.75 MiB a second | Near 47c70a30 and 68934cda | 3 | [Missed](bugs/f4-less-room-for-tables.md) for longer runs |
| No other shape gets slower | None | | Five new seeds take 1.02 to 1.30 times the CPU, on crowded cores. On a quiet machine, three shapes on three seats had 0.95 to 0.98 of the old rate | 2c4cd55f; bdec3147 | 1 each | [Missed](other-shapes.md) |
| Room for tables in 2 GB | 1,250 MiB | 1,175 MiB | 1,251 MiB. The process peaked at 1,969 MiB | 68934cda | 1, crowded | [Met](bugs/f4-less-room-for-tables.md) |
| p99 at 60,000 a second in three zones, on separate machines | 20 ms, 2 ms apart | 47 ms | 25 and 28 ms, 3 to 4 ms apart | d741a283 | 2 | [Missed](three-zones.md) |

## Fleets

| Measure | Target | Old | Figure | Commit | Runs | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 5,000 clients are served after the lock manager dies | 3 s, and no lease ends | *21 s; 4,600 end* | Slowest call 0.90 and 0.84 s; none ended | cfc82b9d | 2 | [Met](handshakes.md). These runs did not restart the node |
| 10,000 watches are current after a node dies; freezes | 2 s, and no gap | Over 7.5 s; over 14 s | 22 ms; 424 ms, with 500,000 devices | 4ba22eee or b3ed8fce | 1 each | [Met](many-watches.md) |
| Their p99 lag beside 25 mirrors; the share of the highest rate that is left | 100 ms; 80% | *The wave's p99 rises several times* | 9 ms; 98% of the rate flat out | 4ba22eee or b3ed8fce | 1 | [Met](many-watches.md) with mirrors on seats. Replicas were not measured |
| Ten million connections are back and seen after a zone falls silent | 25 s | *55 to 73 s; thousands of gaps* | 26.7 s. The run ended before its last check of the tables | Near a77e5e96 | 1 | [Missed](coming-back.md#losing-a-zone) |
| No commit, when five of nine are killed for 2 s | 4 s | 7.0, 7.8, 7.4 s | 5.1 s. The run ended before its last check | Near a77e5e96 | 1 | [Missed](coming-back.md#five-of-nine-are-killed) |
| Every device is back, from that kill | 10 s | 27 to 28 s, for 98% | 16.5 s, in the same run | Near a77e5e96 | 1 | [Missed](coming-back.md#five-of-nine-are-killed) |
| The others' p99 in the worst of one credential's floods, on two cores | 50 ms | *0.2 to 2 s* | 48 ms in memory, 91 ms on disk | bdec3147 | 1 | [Missed](fair-shares.md) for disk commits, in two floods of six |
| Share of the peak that commits at ten times the capacity | 90% in every kind | *Some kinds collapse* | 88% for memory writes; 71% for cold reads, at five times | Before cfc82b9d; bdec3147 | 1, crowded; 1 | [Missed](fair-shares.md#on-real-processes) |
| Slowest call from 2 s after that | Normal | *10 s* | 15 ms | Before cfc82b9d | 1, crowded | [Met](fair-shares.md#on-real-processes) |
| Calls that outlive their deadlines, and followers that drop out, under overload | None | *Deadlines pass* | Up to 25 ms late in the simulator. A follower with under two thirds of the others' speed falls behind | Before cfc82b9d | | [Missed](fair-shares.md#followers) |
| A restarted node is ready, with ten million devices | 8 s | *About 20 s* | 10.4 s, with no last check; 13.6 s on a host that stalled | Near a77e5e96; near c3b32f8c | 1 each | [Missed](coming-back.md#ten-million-devices) |
| The same with 50 million in 16 GB, on three seats | 40 s | Not measured | 33.1 s; at most 16,183 MiB | cfc82b9d | 1 | [Met](coming-back.md#fifty-million-devices) |
| Loading disk tables on three seats, no TLS, MB a second | 70 | 29, 35, 36 | 41 | bdec3147 | 1 | [Missed](bulk-disk-work.md) |
| Building an index there, thousands of rows a second | 300 | 50, 51, 49 | 230 | bdec3147 | 1 | [Missed](bulk-disk-work.md) |
| The wave's p99 meanwhile, from 4 to 5 ms | At most double | 23 to 28 ms; 6 to 18 | 27 ms in the load; 17 in the build | bdec3147 | 1 | [Missed](bulk-disk-work.md) |
| The wave runs on 40 GB from a cold cache | It runs | *Not tried past 12 GB* | One seat caught up with 20,000 a second after 40 s. The last check of the tables was not made | 0c743ac8 | 1, crowded | [Met on one seat](large-tables.md#40-gb-loaded-through-the-client) |
| A wiped node with 40 GB is rebuilt, though its source dies | 10 minutes | | Not measured. 2.1 GB took 24 s, and 14 s with the source killed | da548257 | 1 each, crowded | [Shown only at 2.1 GB](large-tables.md#40-gb-loaded-through-the-client) |

## Brokers

| Measure | Target | Old | Figure | Commit | Runs | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| The loser is closed when a device moves between Artemis and Aedes | 100 ms | *Never* | At most 10 ms | Before cfc82b9d | 20 moves | [Met](agent.md#faults) |
| 10,000 devices reconnect to Artemis, over stock Artemis's time with the same hash | 1.15 | *1.4 to 1.9* | 1.24, 0.90, 1.03 in the first round. With no slow hash, 1.29 to 1.54 | 14bd3e67 | 3 | [Missed](artemis-reconnects.md) |
| 50,000 reconnect to three | 1.15 | | 1.6 and 2.0, with no slow hash | Near 770097c3 | 2 rounds, crowded | [Missed](artemis-reconnects.md) |
| Admissions through an agent of two cores, thousands a second | 50 | No agent | 46 and 48 for new IDs, 39 for takeovers | bdec3147 | 1 | [Missed](agent.md#speed) |
| The time that the agent adds | 2 ms | No agent | A whole admission's p50 is 2.4 ms at 10,000 a second, 2.7 at 30,000, and 89 or more at 50,000. The agent's own part was not measured | bdec3147 | 1 | [Missed](agent.md#speed) |
| The registry's share of hand-written programs' rate | 85% | *66%* | 72% | 52216ae9 | 3 | [Missed](registry.md#a-takeover-with-no-notice) |
| Devices dropped, messages lost or IDs live twice, through four kinds of fault | None | | None | Before cfc82b9d | 3 with Aedes, 1 with Artemis | Met, for [the agent](agent.md#faults) and [Artemis](artemis-reconnects.md#faults-during-a-wave) |

## Backups

| Measure | Target | Figure | Commit | Runs | Verdict |
| --- | --- | --- | --- | --- | --- |
| A continuous backup's lag | 1 s | 243 ms in the median, 345 at most | Near 949c0730 | 1, crowded | [Met](change-log.md#what-it-costs) |
| Its cost to the wave | 3% | 1.1% of CPU, with a standard error of 1.6% | Near 949c0730 | 45 pairs of seconds, crowded | [Not shown](change-log.md#what-it-costs) |
| Restores of a history under faults to random points | 20 exact | 20 exact, in `ContinuousBackupTest` | cfc82b9d | | [Met](change-log.md) |

## Tests and code

| Measure | Target | Old | Figure | Commit | Verdict |
| --- | --- | --- | --- | --- | --- |
| Known ways to lose data or answer wrongly | None | 21 | Two in the known issues: MQTT sessions, and [a keyed request](bugs/a-keyed-repeat-fails-as-used.md) | 1be3f094 | [Missed](bugs/a-mark-ends-a-session-that-no-adapter-saw.md) |
| A disk watch resumes after a reset with no gap | Always | | A new watch of one table can still get one | 1be3f094 | [Missed](bugs/a-new-watch-repeats-a-moved-commit.md) |
| Time of `.ci/run` | 12 minutes | 31 | 16 to 17. It was 12.3 before the new features' tests | cfc82b9d and later | [Missed](test-lanes.md) |
| New seeds that pass after the fixes | 20,000 | | 53,429 of 53,430. The other found a bug, which is fixed | 0c743ac8 | [Met](whole-check-0.6.md#seeds) |
| New seeds that pass on the final code | 50,000 | | 11,594 of 11,595. The other found a bug, which is open | 1be3f094 | [Missed](whole-check-0.6.md#seeds) |
| `twinlog faults all` | Passes | | With TLS, 33 scenarios passed, 7 had late calls and 18 did not run | 1be3f094 | [Missed](whole-check-0.6.md#every-fault-scenario) |
| Real power cuts | Lose nothing | | Nothing, in eight cuts of all seats | 6f6638e8 | [Met](power-cuts.md#with-the-change-log) |
| Lines of shipped source, without new features | 90,000 | 99,173 | About 110,500 | 1be3f094 | [Missed](layout.md) |

The shipped Java has 122,621 lines. Files that serve only new features have 12,129 of them: 9,042 for brokers, 2,948 for the change log and backups, and 139 for caps and filters. What those features added to older files is not counted apart.
Another 4,855 lines moved to the test tools, so the rest has grown by about 16,000.

## Known weaknesses

The [known issues](../README.md#known-issues) have those that a user can meet. These are the others, and the largest.

- **A busy disk row drains slowly after an outage.** It is the likely cause of every scenario that failed at full size.
- **The gain is for small nodes.** With all nine sharing 32 cores, the peak is no higher than before. Disk commits take about 10 ms longer at the 99th percentile.
- **A cluster is slow for its first 20 s under load**, while its code is compiled. That caps the search for the highest rate.
- **Overload is not one rule.** The architecture page lists about a dozen mechanisms for it.
- **Rare mistakes of operators still yield bugs.** If most seats go back to snapshots with no flag and another comes back blank, [they overrule a newer restored disk](bugs/older-copies-overrule-a-restored-disk.md), and its last commits are lost. That breaks an assumption of the guarantees.
  By reading, that entry's fix could also reset memory under a live majority none of whose disks is confirmed.
- **A replica that is outvoted together with a seat** [can copy that seat's wrong rows](bugs/a-rebuilt-seat-copies-wrong-memory.md).
- **Three statements of the manual became narrower.** A restore forgets earlier clean starts. A resumed device loses only to a rival that still has its ID. With TLS, a node whose clock is outside its certificate's dates counts as cut off.
- **Three tests allow more than they did.** `WorkerPlacementTest` allows 20 ms for 10, `WakeUpsTest` limits a mean of four seconds and not each, and at level 4 `DivergenceTest` no longer demands a rebuild within 2 s.
  A later review found that the 10 ms cannot come back. The same commit made the test stricter the other way: a stall of 15 ms, where it had 5, must add no thread. For its first 10 ms such a stall gives the same reports as a wave. The two tests together pin the delay to exactly 20 ms, and no promise names it.
- **Not tried:** the chart in Kubernetes, a rebuild of 40 GB, hours of churn, and the cost of caching each small commit's new rows.

## The last timings, run by run

The runs are in their order, on a machine that ran nothing else. Commands are arguments of `twinlog bench measure`. "Small" stands for `--tls --server-flag=--delivery=auto --cores-per-node 3`.
*Host wait* is the seconds that the machine's cores together waited for its host during the run, loading included. Nothing is subtracted for it. No call failed and no answer was wrong, unless a row says so.

### cfc82b9d

| Run | Result | Host wait |
| --- | --- | --- |
| `zone-loss`, small | Back after 32.4 s, seen after 33.3 s, no gap. The wave's p99 was 356 ms, and its slowest call 707 ms | 17 |
| `tenants`, small with two cores | p99 in memory and on disk, ms: calm 7.5, 10; calls 47, 89; scans 17, 26; counts 21, 31; bulk writes 29, 47; disk writes 28, 66; disk counts 68, 85 | 0.6 |
| [A load of a million rows, and an index](bulk-disk-work.md#the-result) | 35.2 MB and 220,000 rows a second. The wave's p99 in the median second: 4 ms alone, 26 in the load, 12 in the build | 0.2 |
| `fleet`, small | Slowest call 898 ms. No lease ended | 0.4 |
| `rejoin --nodes 3 --devices 50000000 --memory 16g`, small | Ready after 33.1 s. The wave's p99 was 18 ms at 60,000 a second | 0.8 |
| `fleet`, small | Slowest call 835 ms. No lease ended | 5.7 |
| The load and the index again | 28.4 MB and 187,000 rows a second. p99 5, 33 and 12 ms | 0.3 |

### 5fd12f1e

Here and below, "the wave" is `twinlog bench wave`, on nine small nodes that a script started.

| Run | Result | Host wait |
| --- | --- | --- |
| The wave at 180,000 a second, while three lock managers are killed 10 s apart | Slowest call 487 ms, at the second kill. Longest gap 100 ms | 6.2 |
| The wave flat out for 20 s, on two cores a node | 319,757 a second; p99 34 ms; 5.8 µs on the lock manager | 1.4 |
| Three kills again | Slowest call 283 ms. Longest gap 81 ms | 1.0 |
| The wave with `--rate 7500 --admissions blocking --brokers 40` | 3.13 cores; p50 2.7 ms, p99 15 ms. 17 attempts were refused in the warm-up | 0.2 |
| `blocking --rate 120000` | 112,046 a second; p50 5.2 ms, p99 881 ms, slowest call 6.4 s. Each of the first 14 seconds had a p99 of 14 to 20 ms | 5.0 |
| `wave` with the options of `blocking`, so from a cold start | p99 of 0.9 to 2.6 s for seven seconds, then 24, 138 and 117 ms, and then 10 to 15 ms. 158 attempts were refused | 5.0 |

### 22697568 against the baseline

`peak --seconds 8`, on 32 shared cores with no TLS. The commits took turns. The median is 4.1 times [the baseline's](baseline.md), whose nodes also refused 2.8 to 5.2 million attempts in each run.

| | a7a4e8c | 22697568 |
| --- | --- | --- |
| Transactions a second | 160,719; 174,176; 180,656 | 709,529; 782,658; 660,764 |
| p99, ms | 267, 193, 239 | 14.0, 13.6, 14.0 |
| The nodes' CPU-seconds for 100,000 | 4.56, 4.19, 4.04 | 2.78, 2.60, 2.90 |
| The driver's | 4.75, 4.27, 3.82 | 0.49, 0.45, 0.51 |
| Host wait | 66, 26, 3 | 45, 28, 34 |

### 22697568 against 0.5.0, flat out

The wave ran for 20 s on small nodes, and the commits took turns. The median is 2.3 times the old one.

| | f52f015e | 22697568 |
| --- | --- | --- |
| Transactions a second | 198,002; 221,517; 233,760 | 499,277; 561,775; 519,808 |
| p99, ms | 39, 37, 41 | 19, 18, 17 |
| Longest gap, ms | 13, 11, 9 | 18, 15, 15 |
| µs for each on the lock manager | 10.3, 8.6, 8.1 | 5.2, 5.0, 5.1 |
| Host wait | 1.0, 1.1, 0.3 | 7.6, 0.3, 1.1 |

### bdec3147

| Run | Result | Host wait |
| --- | --- | --- |
| `find-max`, on 32 shared cores | 558,864 a second, with a p99 of 4.7 ms. 579,000 had failed before it, with 12.2 ms | 174 |
| `scripts/compare --stores twinlog,aeron --peak --seconds 10` | 783,538 claims a second against 1,318,501. CPU-seconds for 100,000: 2.66 against 1.23 | 5.1 |
| `shapes --nodes 3 --devices 100000 --users 30000 --seed 9301 --draws 2 --seconds 5`, on f52f015e | Plain, 9301 and 9302: 2,712, 215 and 293 thousand a second. CPU-seconds for 100,000: 0.38, 4.52, 3.07 | 1.4 |
| The same on bdec3147 | 2,648, 205 and 284 thousand. CPU-seconds: 0.38, 4.01, 3.02 | 2.1 |
| `tenants`, small with two cores | p99 in memory and on disk, ms: calm 5.3, 8.3; calls 48, 91; scans 12, 17; counts 27, 33; bulk writes 15, 21; disk writes 24, 60; disk counts 16, 24 | 0.9 |
| The load and the index | 41.2 MB and 230,000 rows a second. p99 4, 27 and 17 ms | 0.2 |
| `scripts/bench-agent`, in nine steps | Takeovers: p50 939, 4.5 and 3.1 ms at 20,000 a second, and 3.1 at 30,000; 38,533 of 50,000 offered. New IDs: p50 and p99 of 2.4 and 24 ms at 10,000, and 2.7 and 98 at 30,000; 46,061 and 48,499 of 50,000, with a p50 of 569 and 89 ms | 0.2 |
| `cold-storm --nodes 3 --cores-per-node 2 --seconds 4` | 0.71 of a peak of 82,698 a second, with 4.8 times that offered. The storm's other attempts timed out or were refused | 0.1 |

### 1be3f094 against 0.5.0, the highest rate

This is the final code. The wave ran with `--find-max --seconds 20` on small nodes, and the commits took turns. In each new search, every rate that failed came before the first that held, so [the start](after-loading.md) still sets the result.

| | f52f015e | 1be3f094 |
| --- | --- | --- |
| Transactions a second | 141,517; 116,594; 105,607 | 393,193; 344,745; 391,472 |
| p50 at that rate, ms | 3.0, 2.4, 2.8 | 3.0, 3.4, 3.2 |
| p99 | 9.7, 8.1, 8.0 | 6.3, 8.7, 7.1 |
| p99.9 | 16, 25, 20 | 11, 15, 12 |
| The worst second's p99 | 19, 28, 22 | 11, 16, 13 |
| p99 of disk commits, which is worse | 15, 13, 14 | 27, 30, 28 |
| Host wait | 0.7, 0.8, 0.7 | 0.8, 0.9, 0.6 |

### 1be3f094 against 0.5.0, at 60,000 a second

The wave ran for 20 s on small nodes, and the commits took turns.

| | f52f015e | 1be3f094 |
| --- | --- | --- |
| Cores of all nine, in the second half | 6.54, 6.40, 6.36 | 3.55, 3.10, 3.07 |
| p50, ms | 2.3, 2.2, 2.2 | 2.8, 2.7, 2.8 |
| p99 | 8.4, 7.2, 6.5 | 6.2, 5.5, 5.3 |
| p99 of disk commits | 17, 18, 13 | 28, 27, 27 |
| Host wait | 15, 4.7, 0.5 | 18, 3.2, 1.4 |

### 1be3f094 against 0.5.0, flat out on 32 shared cores

`peak --seconds 8`, in turns. **There is no gain here, and the median is 7% lower**, though the ranges overlap. The cause was not traced.

| | f52f015e | 1be3f094 |
| --- | --- | --- |
| Transactions a second | 852,189; 815,560; 861,332 | 893,764; 792,984; 788,100 |
| The nodes' CPU-seconds for 100,000 | 2.45, 2.58, 2.42 | 2.43, 2.74, 2.65 |
| Host wait | 2.7, 0.8, 1.0 | 1.2, 2.4, 7.3 |
