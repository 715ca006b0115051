# The targets of 0.8, met and missed

The old version is 44efec17, release 0.7.0. Unless a row says otherwise, nine nodes have three cores each of one machine with 32 AMD EPYC cores, with TLS, default settings and two million devices.
Each build runs its own load driver, whose [gain](client-cost.md#the-drivers-calls-on-the-clients-threads) is not separated.

An old figure in *italics* is the one from which the target was set, and was not taken beside the new one. A new figure is of a build on the way to 0.8.0, unless it is in **bold**: those are of the final code, or at most a few small commits before it.
"Crowded" means that other work shared the cores. Each verdict links to the entry that has the runs and the attempts.

## The wave

| Measure | Target | Old | New | Verdict, and the bottleneck |
| --- | --- | --- | --- | --- |
| Highest rate with p99 within 10 ms, thousands a second | 800 | 367, 341, 401 | **372, 421, 341** | [Missed](spikes.md#what-stands-in-the-way), and level with the old. A call may take 3.0 µs and takes 4.6 to 5.3, and the search fails in the first seconds after loading |
| Flat out, thousands a second | 1,100 | 440, 545; a third run was cut off | **486, 471, 577** | [Missed](spikes.md#what-stands-in-the-way). The lock manager spends 4.6 to 5.3 µs on a call, in a flat profile |
| The same on three nodes of eight cores | 2,200 | *895 to 1,021* | | Never measured |
| Claims, as a share of Aeron Cluster's | Over 1 | *0.55* | **0.56**: 724,000 against 1,302,000, in one run | [Missed](plain-calls.md). A claim takes 2.2 times Aeron's processor time |
| Bursts, a busy counter and four disk reads | Half the plain rate, within 25 ms | | | Never measured. The shape exists, and [a busy counter](busy-rows-and-latches.md) runs an eighth faster |
| The blocking wave within 20 ms on 32 cores, thousands a second | 200 | *90* | | [Not built](blocking-code.md). The client takes 63 µs a transaction, and a busy ID one round for each writer |
| The nodes' CPU for an interactive admission, and one over HTTP, in prepared ones | 2; 3 | *3.4; 5.3* | | [Not built](http-gateway.md). Half of HTTP's time is the kernel's |
| The registry's share of hand-written programs' rate | 90% | *72%* | No gain beyond the noise | [Missed](registry.md#what-is-left-in-the-broker). The watch alone leaves 85% |
| An agent of two cores, thousands a second | 100 | *48* | 5 to 15% less CPU, crowded | [Missed](agent.md#trimming). It takes 55 to 72 µs an admission and may take 20. The rate was not measured |
| The others' p99 while a tenant floods | 50 ms | *Up to 290 ms* | | Never measured |
| Nothing gets slower, in new shapes and in each feature | | | A serial disk writer makes 396 to 555 commits a second, against 521 to 614. Flat out, p99 is **23 to 27** ms against 17 to 20. A wave with other skews and sizes makes **377,000 to 391,000** a second against 317,000 to 351,000 | [Missed](disk-batches.md#what-the-open-calls-waited-for), for no known cause. New draws of the shapes, and the features, were not timed |

## Zones

The zones are [a relay on one machine](measuring-zones.md).

| Measure | Target | Old | New | Verdict, and the bottleneck |
| --- | --- | --- | --- | --- |
| Memory commits at 60,000 a second, 3.4 ms apart: p50, p99 in ms | 8.5, 11 | *15.7, 21* | 10.9, 17.1, in one run | [Missed](latency-at-high-rates.md#at-60000-a-second). The network needs 6.8. The rest is the beat, the client's nap and waits for threads |
| Disk commits there | 15, 22 | *43, 58* | 21.7, 31 | [Missed](latency-at-high-rates.md#at-60000-a-second). Each takes a round of the disk log and then one of the memory log |
| Current reads there | No slower than writes | *Slower* | 10.7, 33 | [Met at p50, missed at p99](current-reads.md). The tail was not traced |
| Highest rate within 10 ms, 1 ms apart, as a share of loopback's | 80% | *About 7,000 a second, on two cores* | 58%: 192,000 against 330,000, in one run | [Missed](latency-at-high-rates.md#hop-by-hop). Each wait for a busy thread adds 0.3 to 0.7 ms |
| Flat out there, with 400,000 devices, thousands a second | None | 279, 282, 291 | **334, 350, 367** | [Faster](spikes.md) |
| Loopback at 60,000: p99 in memory, and on disk, ms | 3, 7 | *5, 27* | **6.2, 10.3**, in one run | [Missed](latency-at-high-rates.md#at-60000-a-second). [Shorter beats](one-beat.md) cost processor time |
| Bytes between zones for a transaction | No more than before; 200 by choice | *440* | Three nodes: 543, and 427 compressed, with the brokers' own | [Missed](direct-delivery.md#the-bytes-between-zones) for 200. The first part was never measured on nine nodes at full rate |
| A zone's links stall on and off | Within 50 ms after 2 s | *Late throughout* | Under 50 ms after the first second, on three nodes at 3,000 a second | [Met at that size](link-health.md#the-lead) and in the simulator. `faults zones` failed on crowded cores |
| No commit while the lock manager is frozen, ms | 250 | *450* | 451, 235, 266 | [Missed in two of three](link-health.md#a-frozen-lock-manager). The quick rule needs 5 s of steady calls first |
| Clients, watches and replicas work at a round trip of a second | | *No lock manager* | | [Met for commits](bugs/slow-links-keep-no-lock-manager.md), in the simulator. Watches and replicas were never measured that far away |
| The latency is confirmed on separate machines | | | p50 12.4 and 15.7, p99 65 and 58, 3 ms apart with 100 million devices | [Not shown](where-the-time-goes.md#pushing-it). An idle round trip's own p99 was 28 to 58 ms |

## Size and recovery

| Measure | Target | Old | New | Verdict, and the bottleneck |
| --- | --- | --- | --- | --- |
| A failover under 5,000 clients on starved nodes | One election, within 5 s, and no lease ends | *Collapses* | One election, but still behind after 12 and 15 s, crowded | [Missed](bugs/z4-a-failover-on-starved-nodes-is-slow.md). The restarted node's compilers are not paced. It was not run again |
| Slowest call in three kills at 300,000 a second, ms | 300 | 872, 1,115, 508 | **1,064, 653, 612** | [Missed](recovery-timelines.md#a-failover-at-300000-a-second), and level with the old. The new lock manager registers in 60 ms, and then compiles |
| A restarted node is ready, with ten million devices, s | 4 | *10 to 18* | 9.4, 9.5 | [Missed](recovery-timelines.md#a-rejoin). Its three cores alone need 6 s |
| The same with 100 million, on three nodes of eight cores | 25 | *Over 60* | 48.4, 50.7. On nine separate machines, 135 and 156 | [Missed](compact-rows.md#a-hundred-million). The one source's loop is 91% busy, and over a network [the slowest source](where-the-time-goes.md#what-stands-in-the-way) sets the pace |
| p99 of writes, and of 100,000 reads a second, during that copy | 25 ms | *Reads pass 200 ms* | Writes: 19 ms in the worst second | [Met for writes](compact-rows.md#a-hundred-million). Reads were never measured |
| A lease of a million rows is gone, s | 0.1 | *5.7* | 2.7, 1.5, 1.6 | [Missed](lease-rosters.md#why-not-one-record). Watches need each delete, so the end by one record was not built |
| A zone is lost under ten million, until all are back and seen, s | 10 | *27* | Under 100 million, on separate machines: 579, 243 and 131, for three builds | Never measured at ten million. [Each returning device is a call or two](where-the-time-goes.md#what-stands-in-the-way) |
| Five of nine are killed for 2 s: no commit; two million back, s | 3.5; 4 | 5.15; 12.2 | 4.8; 10.0, in one run | [Missed](recovery-timelines.md#a-power-cut). The JVMs start cold, and the devices then return at the lock manager's limit |
| Ten million connections are put back through the registry, s | 10 | 9.9, 11.6, 11.7 | In bulk: 11.8, 15.1, 12.7 | [Missed](registry.md#putting-connections-back-in-bulk), and the bulk was removed. The cost is in the rows |
| Memory for a device, B | 250 | *296* | 261 | [Missed](compact-rows.md). The payload is 212, and the index 27 |
| An hour of churn with level memory | Under 2 GB | | | [Never measured](bugs/the-bound-on-memory-is-not-shown-for-long-churn.md) |

## Disk tables

These have three nodes, which share one disk.

| Measure | Target | Old | New | Verdict, and the bottleneck |
| --- | --- | --- | --- | --- |
| Commits to one busy row, a second | 50,000 | 906 to 1,075 | 62,200 to 71,900 | [Met](busy-disk-rows.md) |
| The same with flushes of 20 ms | 10,000 | *At most 50* | Over 10,000 | [Met in the simulator](busy-disk-rows.md#the-result), and never measured on real nodes |
| Commits to many rows, a second | 100,000 | 34,800 to 39,200 | 64,300 to 69,200 | [Missed](disk-batches.md#what-is-left). The loop works for each commit, and collections take 12% |
| Loading through the client, MB a second | 150 | 44 to 50 | 55 to 90, by the size | [Missed](writing-once.md#on-a-quiet-machine). It follows the disk's flushes. `import` was not timed |
| Bytes written for each one loaded | 4 | 8.0 to 9.0 | 3.8 for 0.75 GB, 4.3 for 1.5 GB | [Missed](writing-once.md#what-each-part-gains) from 1 GB on. Merges grow with the table |
| The wave's p99 beside a load or a burst | At most twice | *5 to 11 times* | From 4 ms to 12 beside a load, and to 5 beside puts, in the median second | [Missed](writing-once.md#on-a-quiet-machine) for a load. An index build was not timed |
| Admissions whose rows are all cold | 80% of the disks' reads | *39,000 reads a second* | | [Not built](writing-once.md#on-a-quiet-machine). Only RocksDB's own limit was measured |
| A wiped node with 40 GB is rebuilt under the wave | 5 minutes | | 3.4 GB in 17 s | Never measured at that size, and the rebuild is not paced |
| 40 GB on every seat, the wave, and a failover with a cold cache | It runs | | | Never measured |

## Operators, the standby and topics

| Measure | Target | New | Verdict, and the bottleneck |
| --- | --- | --- | --- |
| `top`, slow calls, clients, the audit trail, management over HTTP, and why a device is offline | Built | | Met: [1](naming-the-culprit.md), [2](audit-trail.md), [3](tenant-credentials.md), [4](device-history.md) |
| What they cost the wave | Under 2% | 0.15 to 0.53% for the tracing, as for the control | [Met for the tracing](naming-the-culprit.md#the-cost). The whole was not measured together |
| Three planted culprits are found from the product alone | A minute each | One `top`, in 3 s | [Met](naming-the-culprit.md#a-blind-trial) |
| The standby's lag at 100 ms and 20,000 commits a second | 1 s | p99 506, 462, 477 ms | [Met](wave-against-0.7.md) |
| A promotion | 5 s | Forced: 0.8, 1.2, 1.2 s. A planned switch: 1.9, 4.3, 5.8 s, crowded | [Met](standby.md#figures) when forced. One planned switch of three took longer |
| Devices stay connected through a switch | All | | [Met, with exceptions](bugs/a-switch-can-close-devices.md) |
| 150 topics by a filter with `+`, among a million rows | 2 ms | 1.4 to 2.7 ms in memory, 4 to 9 on disk, crowded | [Missed](topics.md#what-it-measures), narrowly in memory. Each result takes two seeks |
| The filters that match a topic | 2 ms | 0.3 to 0.7 ms for two results | [Met](topics.md#what-it-measures) for two, and never measured for 150 |

## Bugs, code and the whole check

| Target | Verdict |
| --- | --- |
| No known bug loses data or answers wrongly | Met, as far as is known. A restore after a switch of sites can still [need the operator's word](bugs/a-backup-from-before-a-standby-restores-below-its-epochs.md) |
| The code for old running releases is gone, and every released format opens | [Met](feature-level.md#dropping-levels-4-and-5) |
| One sequence for a CONNECT, and brokers in the simulator | [Met](one-connect-sequence.md) |
| The tests are dependable | Not shown. Three whole runs on the way each failed one test by chance, and [a search](tests-that-fail-by-chance.md) then found more |
| Far fewer parts that adapt by themselves | Missed. The architecture page names 42 classes, and named 38 |
| The manual: known issues, a glossary, checklists, one build's figures, and no journal in the tarball | Met |
| An independent record on nine nodes in zones, at 60,000 commits a second | [Met](recorded-check-0.8.md), at 76,000 and 70,000, on two builds on the way |
| `faults all --tls` passes whole | Never run whole. `all-narrow` [fails](bugs/overfull-links-keep-no-lock-manager.md) |
| 50,000 new seeds, and every script that reproduces an earlier bug | Missed. At least 3,277 seeds ran. [262 of 279 scripts](second-reading-0.8.md#the-scripts-of-earlier-bugs) ran: one found a bug, and one fails on 0.7.0 too |
| The final code is timed against the baseline, a7a4e8c | Met. Flat out on 32 shared cores it makes **889,000** a second against 197,000, in one run each |

## What was never tried

- Ending a lease by one record, and walking its rows on all of the workers' threads.
- Copying the memory tables as bytes.
- Code that is generated for each program, or a second interpreter for small ones. The estimates are 5% and 11%.
- Publishing a disk commit without stopping the workers, one row of the change log for a batch, and workers that answer their own disk commits.
- Smaller blocks for cold reads and for skips on disk.
- Leaving out what repeats within a transaction, between zones.
- A quiet connection as one array of bytes, in the agent.
- Handing a dead broker's rows over in bulk, and waiting longer for the last spare follower.
- A real LAN, real zones, and a cloud's slow disks.
