# Where the time goes at full size

**Result.** Nine machines held 100 million devices through a failover, a lost zone and rejoins, with no wrong answer in three runs. They mostly wait: for commits, and for their hosts.
The lost zone was furthest from its limit, at 579 s against 65. It took 243 s in the second run, but the hosts had changed too. Switched within one run, the new delivery gains 28% while a zone is down, and nothing that showed with nine nodes up.
**With the final code, only the rate flat out is within twice its limit.** Slow followers [fell out of the log](#a-slow-follower-falls-out), which is an open bug.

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
| The lock manager's zone and three brokers are cut off: 40 million calls beside the 60,000 | **579 s**, and no commit for 398 ms | 65 s | What 670,000 a second leave beside the wave | All six within 1 s of the end | 374, 506, 579 | **389 / 9,028** |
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

**Why the last were last.** There is no tail of machines, since all apply one log and in the load none fell over 2 s behind. A slow machine shows in everybody's time instead.

| phase | who set the pace |
| --- | --- |
| Load, flat out | Calls queued, so the followers took turns as relays. Each entry then passes through one of the lock manager's two neighbours, and one of those lost 49% of its time to its host in the load, and 46% flat out |
| Wave | The driver's machine lost 45% to its host. Of the median 17.6 ms, a commit is under 6 |
| Kill | All followed the new lock manager within 50 ms of each other. Its threads then waited 1.2 s a second for a core, though 2.5 cores were idle, since these guests' scheduler packs threads together |
| Rejoin | One of the two sources lost 32% to its host, and its loop ran for 80% of the time. The stripes keep step |
| Lost zone | A commit needs four of the five followers, and rotation adds its relay's stalls. The lock manager had 31% steal, and most of its loop's waits for the workers were for the sweep of the dead brokers' rows |
| Three rejoin | They ended within 1.2 s of each other, so their shared sources set the pace. Two of those lost 45% and 36% |

The commits of 30 ms raise a second question: is it the way that entries travel, or the window? Another nine machines, with few devices, switch each of them within one run.

## What each change gains

Those nine had the same size. Trial builds changed their setting by the clock, with 24,000 calls open, so each cell is a mean of single seconds of one run. The seconds vary by a third either way. Each run ended with a clean check of the tables.

| flat out over two million devices, thousand a second (the worst second) | nine nodes | nine, in another run | a zone is down |
| --- | --- | --- | --- |
| As it was: rotation | 452 (370) | 413 (246) | 248 (134) |
| Rotation, and a window of 4 MiB | 480 (352) | 473 (247) | 344 (181) |
| Rotation, and a window that covers recent stalls | | 450 (309) | 445 (286) |
| Always by rack | 462 (346) | 410 (281) | 424 (75) |
| By rack, 4 MiB | 492 (367) | 420 (252) | 505 (367) |
| By rack, covering stalls | | 414 (322) | 478 (347) |
| To all eight directly | 321 (90) | | |

**The guess that rotation slows all nine was wrong**, on these machines at least. It costs much once a zone is down, when a commit has one follower to spare and each relay's stall stops it.

| option | verdict |
| --- | --- |
| Never rotate across racks | A narrow link would carry a quarter, and [three cores lose an eighth](latency-at-high-rates.md#four-copies-or-one) |
| Tell the cause from the queue | A stalling host and a narrow link both make slow commits, and `NarrowLink` takes one for the other |
| A fixed large window | Calls would wait in the log, where no deadline drops them |
| Cover stalls in rotation too | Relays on full links commit in bursts, so the queue grew past `FlowTest`'s 20 entries |
| **Try both ways under overload, and keep the better** (`DeliveryContest`) | Chosen. The loser gets 0.4 s after 0.8, and then ever more seldom, down to once in 13 s. By count that costs a narrow link 2 to 3% under overload |
| **Cover stalls on the direct way** | Chosen for the worst seconds. No test fails without it: we found no pattern of stalls in the simulator that closes the old window |

| as built, with a zone down, 12 s at a time; about 55 seconds each | thousand a second | the worst second | p99 of the median second, ms |
| --- | --- | --- | --- |
| As it was | 316 | 136 | 191 |
| The contest | 402 | 84 | 133 |
| The contest and the window | 405 | 263 | 127 |

That trial came before the rule that [ends the contest while a follower is behind](#a-slow-follower-falls-out).

**The sweep** paused for 3 µs for each commit since its last step. Workers that wake slowly commit little, which shortens the next pause. While calls queue it now pauses for 15 steps (`SweepPause`), since returning devices replace their rows anyway.
With 36 million devices and a zone lost, these thousands of returning calls passed in a second. A cell has only six seconds, which range over a factor of up to nine, so **the gain is likely but not shown**. The cost is that an ended lease's rows stay longer under overload.

| pause | as it was | 3 steps | 7 | 15 |
| --- | --- | --- | --- | --- |
| In rotation | 120 | 77 | 97 | 173 |
| By rack, 4 MiB | 269 | 230 | 243 | 250 |

**Copying from four sources in any zone lost.** At full size it took 168 s, where the usual sources needed 134 and 154, for other joiners. All four sent at one rate, 20 to 80 MB/s, and one of them had a link of 47 MB/s when it was measured later. It was one line in `Peers.sources`, and was not committed.

## The second table

The same ten machines, with the contest, the window and the sweep's pause on top of a5467295, as in df89e1f9. The third run added the rule of 939d6c9d. Both ended with `verify` and a clean check of every row, and no call failed. The third had only six nodes left to compare.
**The runs did not take turns, and other machines were the slow ones in each**, so the tables above are the better measure of the changes. A call cost the lock manager's machine 9 to 12 µs as before, so the limits stand.

| phase | first run | second | third | least | second run: half, 90% and the last of the machines, s | its calls, s | its p50 / p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Load | 653 s | 287 s | 390 s | 180 s | 287, and one was copying until 525 | 157, 257, 284 | A commit took 25 |
| Wave at 60,000: p50 / p99 | 17.6 / 51 ms | 10.7 / 21 | 13.4 / 32 | 3.6 | Eight within 1 s of the end | | 10.7 / 21 |
| Flat out, a second | 227,000 | 440,000 | 445,000 | 670,000 | The same | | 47 / 169 |
| Kill at 170,000: no commit for | 287 ms | 256 ms | Not run | 7 ms | 0.08, 0.21, 0.21 | The slowest took 368 ms | 78 / 345 in the worst second |
| Rejoin | 135 s | 156 s | Not run | 61 s | 156 | | 11 / 25 in the median second; p99 66 in the worst |
| Lost zone | 579 s | 243 s | 131 s | 65 s | 243, and one was copying until 573 | 138, 216, 243 | 124 / 1,379 |
| Three rejoin | 244 s | 279 s, beside that fourth | Not run | 89 s | 277, 279, 279 | | 15 / 39 in the median second; p99 219 in the worst |

The third run lost the zone of the two slowest machines, and kept its lock manager, so its 131 s are an easier case. Its p50 and p99 were 41 and 651 ms.

| second run, percent of the cores | computing | sending | pages | disk | waiting for the host | idle | the loop runs / waits for messages / waits for its workers | mean commit, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Load: lock manager | 30 | 21 | 3 | 0 | 3 | 44 | 59 / 34 / 7 | 25 |
| Followers | 13 | 12 | 3 | 0 | 14 | 58 | 48 / 48 / 4 | |
| Wave: lock manager | 18 | 22 | 0 | 1 | 14 | 45 | 68 / 31 / 1 | 6.2 |
| Followers | 8 | 10 | 0 | 1 | 14 | 67 | 46 / 52 / 2 | |
| Flat out: lock manager | 42 | 22 | 0 | 0 | 5 | 31 | 71 / 24 / 4 | 28 |
| Followers | 16 | 13 | 0 | 1 | 15 | 55 | 55 / 41 / 4 | |
| After the kill: new lock manager | 34 | 19 | 0 | 1 | 7 | 40 | 79 / 21 / 0 | 13 |
| Followers | 8 | 12 | 0 | 1 | 17 | 62 | 44 / 54 / 2 | |
| Rejoin: the joiner | 13 | 16 | 5 | 1 | 22 | 44 | 60 / 38 / 2 | 7.5 |
| Followers | 8 | 11 | 0 | 1 | 14 | 66 | 49 / 50 / 1 | |
| Lost zone: lock manager | 27 | 18 | 0 | 1 | 19 | 36 | 56 / 37 / 6 | 51 |
| Followers | 9 | 10 | 0 | 1 | 19 | 60 | 44 / 52 / 4 | |
| Three rejoin: the joiners | 10 | 11 | 3 | 1 | 9 | 66 | 42 / 56 / 2 | 16 |
| Followers | 9 | 12 | 0 | 1 | 19 | 59 | 53 / 44 / 2 | |

![The wave's rate and p99 in each second after the lock manager's zone is cut off, in the second run](lost-zone.svg)

### A slow follower falls out

Now there is a tail, and the last were slower machines. In the second run one with 44% steal fell out of the log during the load, and copied the tables for 308 s. Another, with 39%, fell out during the lost zone, and copied for 490 s.
**That left a bare majority for as long as the zone was away.** None had fallen out in the first run, which was slower.

So the contest now stops while any follower is 200 ms behind, and the lock manager rotates as it did before. **That did not cure it.** In the third run a machine with 50% steal fell out of the load under rotation. It took in about 60 MB/s of a log of 80, and its copy began again three times.
Rotation keeps a follower only by being slow, and nothing else waits for one that is over 1.6 s behind. That [bug](bugs/a-much-slower-follower-falls-out.md) has [since been fixed](failures-at-full-size.md), and the rule is gone.

## Pushing it

| | first run: p50 / p99, ms | second run |
| --- | --- | --- |
| 90,000 a second | 10.5 / 35 | 13.2 / 43 |
| 160,000 | 19.4 / 81 | 11.7 / 29 |
| 250,000 | Above its peak | 20.5 / 58 |
| 3 ms between zones, 60,000 | 12.4 / 65 | 15.7 / 58 |
| 3 ms, flat out | 341,000 a second | 319,000 a second |

**No rate held a p99 of 10 ms**, and an idle round trip's own p99 is above that here. The step to 3 ms is lost among the hosts' changes, and 1 ms could not be had. Bursts and a busy counter were not run, since their shapes need tables of their own and the nodes were full.
At this size `verify` took 105 to 144 s, and the check of every row 336 to 556 s. The driver's process took 17 to 19 GB, nearly all of it the heap that it was given, and its lanes were at most 52% busy.

## What stands in the way

| obstacle | the measurement that shows it | what might remove it |
| --- | --- | --- |
| The hosts | Steal of up to 57%, and a round trip's p99 of 28 to 58 ms with no node running | Machines of our own. Until then the targets of 800,000 and 10 ms cannot be judged |
| Nothing holds the log for the last spare follower | Three fell out in two runs | Waiting longer for a follower whose loss leaves a bare majority |
| The lock manager's threads share cores | Flat out they waited 2.3 s a second for a core, while 2.5 cores were idle | Pinning them before all are busy, as `ThreadTuner` does only afterwards |
| A copy goes at its slowest source's pace | Four sources sent at one rate, and three joiners ended together | Moving a stripe from a source that holds up the others |
| Every returning device is a call or two | 41 million calls need 65 s even at the limit | Handing a dead broker's rows over in bulk |
| Each host's stalls pass for a sick lock manager | The lead moved 16 times in three runs for that reason | Judging the successor under the same load |

## The wave at its peak on one machine

Nine nodes of three cores, with TLS and two million devices, shared 32 AMD EPYC cores with the driver. `scripts/Stages.java` ran the phases, and the kernel timed each thread.
Each cell is one run, just before and just after [the start cache got its profiles](tail-at-peak.md), in turn on one host that withheld at most 0.1%. The least is 1.15 µs a call by a model of the lock manager's work, or 2.6 million a second.

| | flat out for 18 s from loading: before | after | then 400,000 a second: before | after |
| --- | --- | --- | --- | --- |
| Thousands a second | 509 | 542 | 399 | 399 |
| p50 / p99, ms | 6.6 / 24 | 5.9 / 25 | 3.5 / 39 | 3.1 / 7.6 |
| The same for disk commits | 22 / 61 | 21 / 43 | 16 / 52 | 15 / 27 |
| µs a call: the lock manager, a usual follower, the driver | 5.5, 2.3, 4.3 | 5.2, 2.0, 4.2 | 6.5, 2.3, 4.5 | 6.2, 2.0, 4.3 |
| Percent of the lock manager's cores: calls and the loop, computing | 76 | 77 | 67 | 64 |
| The same in the kernel, which is nearly all sending | 11 | 11 | 14 | 13 |
| The disk's threads; the compilers | 3; 3 | 3; 2 | 2; 3 | 2; 2 |
| Idle | 7 | 6 | 13 | 18 |
| Its compilers wait for a core, percent of one | 60 | 37 | 30 | 18 |

**The lock manager is busy, and the others wait for it.** A follower uses a third of its cores, and cores idled on a disk for 0.2%. All apply one log, so there is no tail of machines.

On eb7f3f58, on a host that withheld 2 to 3%, the wave made 472,000 a second flat out, and 490,000 without its disk commits. At 450,000 the median second's p99 was 70 ms with them and 16 without, since they take a few percent of a node that is nearly full.

**Why the slowest were slow.** A trial build timed the batches of a warm cluster. These are means in ms.

| | in the queue | running, and in the open entry | until the commit | until the answer |
| --- | --- | --- | --- | --- |
| At 400,000: all calls | 0.2 | 0.8 | 1.1 | 0.2 |
| The 0.7% that took the node over 7 ms | 5.5 | 1.8 | 2.8 | 1.4 |
| Flat out from loading: all calls | 3.3 | 1.1 | 2.0 | 0.6 |
| The 33% that took it over 7 ms | 7.9 | 1.5 | 2.4 | 0.9 |

So they waited for the lock manager's threads. A disk commit at 400,000 waited 0.8 ms for its reads to commit, 7.9 for the disk's beat, 2.6 for the disk log and 1.7 for its publish.
