# The seconds after a failover

**Result.** On nine machines of four cores, the wave at 60,000 tx/s has caught up 2 s after a failover, or 6 s with the fault runner's recorded workload beside it. At 350,000 tx/s a kill and a freeze are near their floors.
A planned hand-over and a rejoin still miss their targets. This entry continues [A warm successor](warm-successor.md).

## The floors

| event | floor | measured |
| --- | --- | --- |
| A kill at 350,000 tx/s | The kernel closes the sockets after 40 to 60 ms. The election and the registration need two flushes and about six round trips, or 5 ms. Calls are taken in order, so the slowest need take no longer than that gap | Gaps of 67 to 110 ms. The slowest call took 215 and 268 ms, and 98 to 209 ms flat out |
| A freeze | 400 ms of silence. The 160,000 calls that waited then take 0.3 s at the 550,000 a second that are spare | Gaps of 446 to 498 ms, and slowest calls of 504 to 668 ms |
| A planned hand-over | 5 ms | Gaps of 37 to 66 ms, and slowest calls of 79 to 204 ms |
| The first second flat out | 93%, since the gap is part of it | 70 to 85% |
| A rejoin with two million devices | 1.5 s to start, and 560 MB at the link's 420 MB/s: 2.8 s | 6 to 10 s on four cores |

The first four rows are of `bench measure` on one machine of 32 cores, mostly with 500,000 devices, and with or without the trap limit below.

## Why small machines were slow

Each thread's processor time was sampled each second, and `-Xlog:deoptimization` was joined with the compile times. There were three causes.

**The drill compiled the wrong code.** Its clients and nodes were joined in memory. The first real socket invalidated all that had inlined those links, and the compilers then took two of the four cores for several seconds.
The drill now has three toy nodes on loopback sockets, behind a random token. It hands over twice, piles calls up, waits for its disk, and uses relays.
With three nodes on eight cores, the optimising compiler worked for 4.1 s after a failover without the sockets, and for 1.3 s with them, in one run each.

**The heir sometimes lost the election.** It asked before the others had noticed the death, or before the last relayed entries had reached it, and the second in line won 10 ms later with cold code.
That happened in one of about 30 kills, where calls waited 1.8 s. The first pre-votes are now repeated every 2.5 ms (770fe1ea). An heir that is still drilling can still lose: it did once in about 20 kills, and calls waited 2.7 s.

**The drill's garbage** left over 100 MiB in the old generation, and a full collection takes 63 ms. One run had a gap of 74 ms in its second second, probably for that reason. A standalone heir now collects when its drill ends (009fb6f6).

The table is of nine virtual machines of four cores at 120,000 tx/s, about half of what they can do. Each figure is one kill: the worst second's p99.9, in ms.
The machines differ by up to a factor of two and share their hosts, so only large differences mean anything.

| build | with the JVM's own trap limit | with `-XX:PerMethodTrapLimit=1` |
| --- | --- | --- |
| 0.3.0 | 4,694, 4,100, 3,727, and still behind after 11 s | |
| The first drill | 1,112, 540, 525, 556, 279, 778 | |
| It hands over and piles up calls (d26acdcc) | 172, 376, 486 | 348, 143, 340 |
| Real sockets (80579934) | 250, 529, 327 | 649, 201, 120 |
| **Three nodes, relays and the quick pre-votes** | **422, 397, 564, 246, 243, 500** | 328, 134, 164, 548, 112, 217 |
| The same with two optimising threads instead of five | 369, 2,683, 174 | 387, 564, 305 |
| Real sockets, and the compilers at the lowest priority | | 615, 534, 426 |

With the code as it is now, at 60,000 tx/s over two million devices, the worst second's p99.9 was 198 ms after a kill, 485 ms after a freeze and 104 ms after a hand-over.
With the runner's recorded workload beside the wave, two kills gave 829 and 641 ms, and three seconds each at 40,000 to 54,000. The first drill gave 522 ms in one such kill, so **that case has not improved**.
Flat out on those machines, the second of a kill had 38 and 56% of the old rate, and the third had all of it. With the first drill it was 8%, and about half after 9 s, on a slower successor.
The slump of 10 to 20 s in [the final check](final-check.md) had a second recorder as well, and did not come back on either build without it.

The drill costs more than it did. On four cores it takes 12 to 30 s instead of 7 to 10, and small machines that hold several nodes are slower meanwhile. The largest of three small nodes also had 16 to 42 MiB more resident at its peak, in three pairs of runs. That was with the trap limit, and other changes lie between the builds.

### Should the drill wait for a machine with room?

[A new cluster on one small machine was slow](wave-limits.md#the-final-figures) for half a minute. The cause was first put down to the number of compilers. A build without the drill showed that it was the drill alone.
These are runs of `bench measure shapes --nodes 3 --seconds 6 --shape plain`, in turn, on six machines of eight cores.

| build | runs | median, thousand tx/s | range |
| --- | --- | --- | --- |
| 0.3.0 | 18 | 1,077 | 726 to 1,338 |
| 082acf45 | 18 | 732 | 350 to 1,058 |
| The same with no drill | 18 | 1,131 | 854 to 1,284 |
| 0.3.0 again | 12 | 1,174 | 910 to 1,392 |
| The drill waits until the machine has been under 80% busy for 2 s (23bfb898) | 12 | 1,190 | 1,010 to 1,348 |

At 60,000 tx/s on those machines the drill still ran, and the wave's p99 over 25 s that included it was 14 to 19 ms. The price is that an heir whose machine has always been full stays cold, and I guessed that such heirs would be rare.
Then [the final check](final-check.md) ran its faults at 120,000 tx/s on nine machines of four cores. With the wait, 9.8 million calls missed their deadline; without it, 109,000. That is one run of each, and nobody confirmed that the successor was cold.
But a collapse after a failover is far worse than a slow first half minute, so **the wait was removed**, and the drill begins at once. A wait with a limit would only move the slow half minute.

## The JVM's flags

| flag | gain | cost | verdict |
| --- | --- | --- | --- |
| `-XX:PerMethodTrapLimit=1` | It halves the median above. On 32 cores it changed little | Flat out, 0.95 of the rate: the median of 25 alternating pairs of one node on small machines, which ranged from 0.72 to 1.24. On 32 cores, medians of 809,000 against 828,000 | Off. It was on from d26acdcc to cc057530 |
| `-XX:SweeperThreshold=100` (42ea89c4) | With 15, three small nodes had three or four full collections of 44 to 203 ms between them around a failover, in each of five runs. With 100 they had none in three | Old code stays in the code cache for longer | On |
| An ahead-of-time cache for nodes, with method profiles | A rejoin took 6.4 to 8.7 s against 7.3 to 9.5, in five alternating pairs | 55 MB, a training run for each build and JDK, and that run failed on one machine of ten. Its cost to the steady wave was not measured | Dropped |

## A rejoin

At 60,000 tx/s the copy takes 4.3 to 6.7 s. It begins in cold code, and then reaches 160 MB/s with the joiner's loop 70% busy. On four cores that one thread installs nearly every row.
Putting the rehearsal off until the node is ready made no difference, and neither did fewer compiler threads: 6.0 to 8.9 s in four runs of each, against 6.5 to 8.8.

Small replies (cf200bc2) matter under load. With a million devices at 180,000 tx/s, a node was ready after 8.1 to 8.4 s with them, and 10.3 to 14.3 s without, in three runs each.

## Hand-overs with no sick machine

| case | cause | result |
| --- | --- | --- |
| Three nodes with one core each, in `cold-storm` | The node's own compilers and stores made its loop late, which passed for a starved machine. A standalone node now counts them as its work (0e8da206) | The lead moved in three runs of three before, and in none of three after |
| Five nodes on eight cores, overloaded | Probably a follower's long passes, of which only two parts were subtracted from a probe, passed for lost packets (068b78c1) | Seen once. Six more runs did not bring it back on either build, so the fix is unproven |

## Cold disk tables

Nine machines of four cores ran `bench shapes --shape cold-scan --rate 60000 --users N`, with rows of 2 KB. Their virtual disks did 56,000 to 134,000 random reads of 8 KiB a second with 32 readers, and 13,000 to 23,000 with one.
*Cold* means that the page cache was dropped twice a second. Each row is one run.

| table | state | committed a second | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| 12 GB | Cold, for 400 s | 59,993. None failed; 636,000 attempts were refused | 400 | 2,040 |
| 2 GB | Warm | 60,000 | 6 to 26 | 13 to 69 |
| 2 GB | Cold, for 35 s | 53,000 to 64,000 | 33 to 360 | 75 to 780 |
| 2 GB | Cold, with each disk held to 5,000 reads a second for 50 s | 17,000 to 29,000. Calls failed once they had waited 30 s | | |
| 2 GB | The limit lifted | 66,000 to 93,000, working off the backlog | | |

A cold call costs about 1.8 reads, so the limited disks allow 25,000 a second. With fast disks the limit is the lock manager's processor, which was 85% busy. The machines' disks had no room for 40 GB.

## What tests the faults of 0.3.0

| fault | test | measurement |
| --- | --- | --- |
| The slow seconds after a kill or a freeze | `StartupWarmupTest`, `ScenarioTest`, the runner's `lock-manager` group | `failover`, `freeze` |
| A cold successor under mixed commits | `HeirTest` | `failover --disk-rate 150000 --mixed-share 1`: 24,000 and 26,000 a second, and then 24,000, 23,000 and 28,000. One run, which offered so much that calls missed their deadlines throughout |
| Cold disk tables collapse | `DiskReadsTest` | Above |
| A slow minority; full links; a pause taken for a narrow link; a copy that never ends | `FlowTest`, `DeliveryTest` | [One controller](one-controller.md) |
| The lead moves under load; a port drops full packets | `SickMachineTest`, `SystemClockTest`, `CrowdTest`, the runner's `sick-machines` group | Above |
| A large lease ends slowly | `LeaseTest`, for its rows only | `lease` |

The flow and sickness logic has about 1,660 lines and 21 numeric constants in 13 files. Release 0.3.0 had 1,820 and 22 in 18.

## Not done

- In one trace of a planned hand-over, the election took 13 ms, the registration 9 and the clients' return 15. The backlog then starts from a window of 32 calls. A prepared connection to the heir would save only the third part.
- The drill has no TLS and few disk commits, so the code for those is cold in a new lock manager.
- A second failover within the next heir's drill meets cold code.
