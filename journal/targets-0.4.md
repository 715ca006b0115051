# The targets of 0.4, met and missed

**Result.** Blocking code now carries the wave, and a failure at peak costs callers far less. The wave did not double, and Aeron Cluster is still twice as fast.

*Final* figures are of 082acf45 and release 0.3.0 (b43f1ae), timed alternately, three runs each, with nine nodes and the driver on 32 AMD EPYC cores.
In those no answer was wrong and no call failed. The others come from the entry that is linked, and were taken on earlier builds, mostly once.

## Blocking code and overload

| target | verdict | figure | how |
| --- | --- | --- | --- |
| Admissions as blocking code: 150,000 a second with p99 within 25 ms | Met in two runs of six | 22.3 to 29.9 ms. Release 0.3.0 is swamped at 60,000. An earlier build had 15 to 20 ms on another day, before the client [held transactions back](waiting-in-the-client.md#admissions-at-150000-a-second) | Final, with a touched heap |
| The whole wave as blocking code, with TLS and 40 brokers: 60,000 with p99 within 15 ms | Met in two runs of three | 12.8 and 12.0 ms. On a busy host 19.7 ms, and one call took 7 s | Final. The driver has six carriers. [Earlier runs](waiting-in-the-client.md#the-roofline-of-a-blocking-transaction) |
| 40,000 open transactions keep 90% of the rate of 2,000 | Nearly met | 87%, 88% and 95%; 0.3.0 kept 33 to 38% | [Three nodes, three alternating runs](waiting-in-the-client.md#everyday-transactions) |
| At five times the peak, 90% is in time: interactive transactions | Met in two runs of three while the cluster is the limit; missed when the client is | 0.93, 0.82 and 1.05 for large transactions; 0.08 to 0.15 for small ones | [Three nodes, 10 s, at 2.9 to 5.6 times](waiting-in-the-client.md#storms-of-transactions) |
| The same for disk writes | Met in two runs of three | 0.67, 0.90 and 1.03 | The same, at 4.6, 2.9 and 5.2 times |
| The same for cold reads | Met in one run of three | 0.92, 0.80 and 0.57 | The same, at 4.3 to 4.9 times |
| A stampede keeps 70% of the calm rate, with no change of lock manager | Met in three runs of four | 73%, 73%, 68% and 73%, with no change | [Nine nodes on 32 cores](waiting-in-the-client.md#the-stampede) |
| 1,000 threads on one row are no slower than on 0.3.0 | Met | 3,437, 3,234 and 3,342 a second against 2,241, 2,821 and 2,127 | [Three alternating runs](waiting-in-the-client.md#hot-rows) |
| The prepared wave is no slower than on 0.3.0 | Met | 797,000 to 874,000 flat out, against 735,000 to 757,000 | Final |

## Speed

| target | verdict | figure | how |
| --- | --- | --- | --- |
| The wave holds twice the rate of 0.3.0 | Missed | At least 900,000 twice and 700,000 once, against 800,000, 800,000 and 600,000. [Another pair](wave-limits.md#the-final-figures) gave 920,000 against 700,000 | Final |
| The rate that holds for five minutes | Not found | At 880,000, 277 seconds of 297 had a p99 within 10 ms, but the whole run's was 376 ms | [One run](wave-limits.md#the-final-figures) |
| The prepared wave with TLS | Measured | 570,000 with p99 within 10 ms; 690,000 flat out | The same, on a busier host |
| No shape is slower than on 0.3.0 | Missed in a new cluster's first half minute on a small machine; otherwise unclear | The first shape runs at 0.68 [while the heirs drill](after-a-failover.md#should-the-drill-wait-for-a-machine-with-room). The others ran at 0.66 to 1.24, within the noise | [Three nodes on eight cores](wave-limits.md#the-final-figures) |
| Claims flat out, ahead of Aeron Cluster | Missed | 878,000 against 1,830,000, or 0.48 | Final, one run of 5 s |
| 6.5 CPU-seconds for 100,000 at 60,000 tx/s, with no worse a median or p99 | Missed on both counts | After 45 s of warm-up, 8.6 to 8.7 against 10.8 to 11.2. The median was 1.25 ms against 1.13, and p99 2.4 to 2.6 against 2.1 to 2.4 | Final; [the profile](light-load.md) |
| Nine separate machines reach a million a second or the network's limit, with no follower left behind | Missed | 579,000, and none was left behind. The limit was not established | [One run of 20 s](appliers.md) |
| 1,000 clients keep 70% of the rate of nine | Missed | 33 to 40% | [Three runs of 6 s](transaction-cost.md) |
| One secondary index keeps two thirds of the rate | Missed | 985,000 against 1,900,000, or 0.52 | [One run](appliers.md) |
| A lease of 250,000 rows ends in 1.5 s | Met once | 1.26 s against 1.86 s. The wave's p99 meanwhile was 10.8 ms against 9.5 | [One run each](lease-rosters.md) |
| The lock manager's CPU for a transaction halves; the client and driver take 3.5 µs | Missed | 6.5 µs against 7.7; 4.5 µs against 5.8 | [Flat out, in turn with 0.3.0](wave-limits.md#the-final-figures) |

## Failures and the log's flow

| target | verdict | figure | how |
| --- | --- | --- | --- |
| Killed at 350,000 tx/s: the slowest call takes 300 ms | Met | 299, 192 and 260 ms, against 903 to 1,145 | Final |
| Frozen: 800 ms | Met in two runs of three | 945, 784 and 672 ms, against 1,422 to 1,773 | Final |
| p99 is back within 10 ms a second later | Met after a kill; met in one run of three after a freeze | 2.8 and 4.7 ms; 13, 9.9 and 230 ms | [Up to a million devices](after-a-failover.md#the-floors), from one to two seconds after the fault |
| The new lock manager's first second has 80% of the rate, flat out | Met in one run of three | 70, 80 and 76%, with the gap of 70 ms in that second. Mixed commits kept 95% in one run | [500,000 devices](after-a-failover.md#the-floors) |
| No call takes over 50 ms in a planned hand-over | Missed | 249, 270 and 203 ms, against 1,070 to 1,311. With [500,000 devices](after-a-failover.md#not-done), about 110 ms | Final |
| A slow minority has no effect on callers | Nearly met | None with one slow follower. With four, one second had a p99 of 228 ms | [Nine machines, one run each](one-controller.md) |
| Full links carry 85% of what they can, with no hand-over | Met once settled | 63,000 to 70,000 of 70,000 offered at 150 Mbit/s, after up to 8 s at 37,000 or more. At 500 Mbit/s, 49 to 50 MB/s of log, which is about 80% of the raw link | [Nine machines, three runs](one-controller.md); 90 to 94% in the simulator |
| A restarted node is up in 5 s at 60,000 tx/s; in 15 s at 250,000 | Missed; met | 6.1 s; 9.3 s. On four cores, 6 to 10 s at 60,000 | [Nine machines, one run each](one-controller.md) |
| 60,000 a second against cold disk tables does not collapse | Met on 12 GB; 40 GB did not fit | 59,993 a second for 400 s, with p99 2.0 s, on disks that do about 100,000 reads a second. Slow disks gave what they allow, and warm tables the full rate | [Nine machines, one run each](after-a-failover.md#cold-disk-tables) |
| No hand-over without a sick machine | Missed once | None on full links or in the stampedes. The lead moved once in a [storm of transactions](one-life-for-every-call.md). [Two more cases](after-a-failover.md#hand-overs-with-no-sick-machine) were found and changed | Single runs |

## The registry and tables

| target | verdict | figure | how |
| --- | --- | --- | --- |
| The registry admits within a fifth of the hand-written rate | Missed | 66%. Hand-written programs that also tell the loser reach 79% | [Three runs of 3 s](registry.md#speed) |
| No client ID is live twice, and no rightful device is dropped | Met | No failure in 10,567 seeds, of which an eighth have brokers. [A late admission](registry.md#an-admission-that-is-held-up) used to displace a device | The simulator, at 86a7be0e |
| MQTT connects with and without the Artemis plugin | Measured | 2,573 to 4,621 a second with it; 2,441 to 4,344 without | [Three turns of 5 s](registry.md) |
| Columns change at once, whatever the table's size | Met | At most 63 ms on two million rows under the wave; 3 to 5 ms on a million when idle | [Two runs](expiry-and-keys.md#the-other-features) |
| A million rows go within a second of expiring, with the wave's p99 within 10 ms | Missed | 1.4 to 1.7 s and 15 to 19 ms in a cluster's first expiry; 1.08 to 1.20 s and 3.6 to 6.5 ms in its second | [Three runs](expiry-and-keys.md#a-million-rows-at-once) |
| Keyed requests and counts are timed | Measured | A keyed put takes 0.6 to 0.9 ms in memory and about 4 on disk; a count of 1,000 rows 0.3 to 10 ms | [One run at each size](../docs/feature-timings.md) |
| The features cost the wave nothing when unused | Met | 0.94 to 1.05 of the rate without them | [Six runs side by side](expiry-and-keys.md#what-the-features-cost-when-unused) |

## An earlier target that is now missed

| target | verdict | figure | how |
| --- | --- | --- | --- |
| Memory tables can have 1,250 MiB of `2g` | Missed | 1,175 MiB. Release 0.3.0 allowed 1,251, but a busy node could then pass its setting | [24 runs of the crowd](counted-budget.md#the-share-was-too-small) |

## The final runs

The rows are in the order in which they ran. Each is `scripts/ladder`, `failover` and `freeze` at 350,000 tx/s, and the blocking admissions. The host wait is the time that all cores waited for the host's.

| build | host wait, s | flat out, thousands | p99 in ms at each rate, in thousands | at 60,000: p50, p99, CPU-s | slowest call when killed; frozen, ms | blocking, p99 at 150,000 |
| --- | --- | --- | --- | --- | --- | --- |
| 0.3.0 | 43 | 744 | 600: 5.6; 700: 5.5; 800: 8.6; 900: 1,022 | 1.13, 2.04, 11.4 | 903; 1,773 | Swamped |
| new | 36 | 842 | 600: 5.8; 700: 9.5; 800: 6.2; 900: 5.9 | 1.11, 1.94, 8.9 | 299; 945 | 28.5, 22.7 |
| 0.3.0 | 9 | 757 | 600: 5.6; 700: 5.9; 800: 8.3; 900: 1,390 | 1.16, 2.10, 11.7 | 984; 1,422 | Swamped |
| new | 41 | 874 | 600: 5.2; 700: 5.4; 800: 6.2; 900: 7.0 | 1.26, 2.56, 9.7 | 192; 784 | 22.3, 27.6 |
| 0.3.0 | 13 | 735 | 600: 8.9; 700: 12.8 | 1.18, 2.24, 11.9 | 1,145; 1,659 | Swamped |
| new | 97 | 797 | 600: 7.4; 700: 7.4; 800: 15.4 | 1.23, 2.63, 9.6 | 260; 672 | 28.0, 29.9 |

The product has changed twice since that commit. The client guards its open transactions with a monitor again, and a leader waits longer before it leaves for packet loss that its followers also see.

## Earlier runs, of 786e1ba3

The rows are in the order in which they ran. Each is `scripts/ladder` and then `failover --rate 350000`. The host wait is the time that all cores waited for the host's, over both.

| build | host wait, s | flat out, thousands | p99 in ms at each rate, in thousands | at 60,000: p50, p99, CPU-s | killed: gap, slowest call, ms |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 42 | 701 | 600: 6.0; 700: 6.4; 800: 16 | 1.21, 2.15, 11.9 | 109, 1,104 |
| new | 62 | 723 | 600: 108; 500: 5.9 | 1.24, 2.44, 9.5 | 85, 171 |
| 0.3.0 | 33 | 645 | 600: 7.2; 700: 12.5 | 1.28, 2.41, 12.5 | 76, 914 |
| new | 1,059 | 230 | 600: 4,698; 500: 159; 400: 11.5; 300: 3.9 | 1.20, 2.78, 9.2 | 94, 472 |
| 0.3.0 | 963 | 277 | 600: 4,698; 500: 7,590; 400: 1,124; 300: 10.8 | 2.70, 6.63, 12.0 | 94, 806 |
| new | 16 | 814 | 600: 6.0; 700: 5.6; 800: 7.3; 900: 7.3 | 1.19, 2.17, 9.3 | 114, 333 |

Then `wave --rate 700000 --seconds 20` ran on new clusters, straight after the default warm-up. Neither build held it within 10 ms.

| build | host wait, s | p50, ms | p99, ms | the worst second's p99, ms | CPU-s for 100,000 |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 65, 4, 2 | 9.5, 5.7, 3.0 | 105, 20, 19 | 151, 26, 48 | 2.56, 2.29, 2.30 |
| new | 49, 5, 7 | 4.0, 2.8, 2.8 | 54, 14, 57 | 103, 47, 104 | 2.58, 2.53, 2.55 |

After `freeze --rate 350000` on 0.3.0, the gaps were 553, 491 and 538 ms, and the slowest calls took 1,890, 1,177 and 1,428 ms. The new build's gaps were 510, 479 and 519 ms.

The blocking admissions read a user and its group from disk, rewrite one of a million client rows, and add to one of 100 counters. Their driver is a throwaway program that is not in the repository.
It ran 5 s at each rate, from 10,000 a second upwards. At 60,000 the new build's p99 was 8.5 to 10.9 ms. Release 0.3.0 was swamped there in all three runs, and at 30,000 in one.

## What is weak

- **On nine machines of four cores with TLS, the fault runner failed two of [the final check's](final-check.md) three runs**, because calls missed their deadline of 30 s after failovers and a power cut. At 60,000 tx/s that was 1.4% of the calls. No answer was wrong. Earlier builds had passed lighter plans, so a regression is possible.
- The scenario `all-lossy` [failed once more](fault-testing.md#the-run-on-040), and its second fix is unproven.
- Near the top rate, single seconds have a p99 of 50 ms or more. A [full collection](wave-limits.md#the-bad-second) is the likely cause.
- A transaction flat out costs the nodes about as much CPU as in 0.3.0.
- Under the worst crowd an heir came within [20 MiB](counted-budget.md#the-share-was-too-small) of its memory setting. `CrowdTest` [can fail](sick-machines.md#large-writes-passed-for-a-stalled-disk) on a disk that stalls.
- `twinlog backup` exits with 1 and not 4 if all nodes go down meanwhile. A removed seat that keeps running refuses newer tokens with an error that is not retryable.
- On machines of four cores the heir's drill [takes up to 30 s](after-a-failover.md), and a failover before it ends is slow for about 10 s.
- The main source, with the test tools, grew from 92,900 lines to 102,700, where it was meant to shrink.
- A failover is quick only if the heir has drilled. After a reset the lock manager may be cold.
- A storm of small transactions collapses a client that has no processor time left for the refusals. The stampede loses over a quarter of the rate.
- One row serves few blocking writers, and the wave's hottest client ID [can fall behind](checked-reads.md#hot-rows).
- The figures on separate machines are single runs on a tunnelled network. None was taken on a real LAN, and the final failovers were on one machine only.

## Figures of earlier releases

These were not measured again. `git show b43f1ae:docs/performance.md` has their commands and conditions, and most are single runs.

| release | measure | figure |
| --- | --- | --- |
| 0.3.0 | Every claim on one key | 205,000 to 279,000 a second on a busy host; 0.2.0 gave 413,000 to 466,000 |
| 0.3.0 | Nine machines on links of 1 Gbit/s | 300,000 tx/s in two runs of three |
| 0.2.0 | A majority restarts: the first commit; all two million devices are back | 0.6 s; 5.8 s more |
| 0.2.0 | Admissions over HTTP; disk and mixed commits beside the wave | 144,000; 19,870 a second |
| 0.2.0 | Ten million devices | 4.7 GB a node |
| 0.2.0 | Every disk write slowed by 100 ms | No change in the wave's p99 |
| 0.2.0 | 40 read replicas on separate machines, at 60,000 tx/s | No change for writers; a lag of 4 ms at p50, and 9 to 34 ms at p99 |
| 0.2.0 | Cold disk tables of 17 GB on nine machines, at 60,000 tx/s | Holds, at p50 17 ms and p99 170 ms |
| 0.2.0 | A wiped node gets 21 GB back under load | 111 s |
| 0.2.0 | TLS with a credential, on separate machines | 5 to 8% less flat out, 0.1 to 0.2 ms more at p50, and 19 to 36% more CPU |
| 0.2.0 | Claims flat out: Twinlog; SOFAJRaft; Valkey with `WAIT`; etcd with no fsync | 1,011,000; 551,000; 132,000; 9,100 a second, on a faster processor. On a quieter host the first three gave 1,042,000, 606,000 and 257,000 |
