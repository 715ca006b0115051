# Failures at full size

This follows [Where the time goes at full size](where-the-time-goes.md), which has the table from before and the method.

**Result.** A rejoin and a lost zone came within about twice their limits, and no follower fell out. **Most of that is the hosts**, which were much better than before.
The changes show where machines are unequal: three nodes rejoined in 159 s and not 291, and a slow last spare stayed in the log. A kill at 300,000 a second still misses 0.3 s, and nothing was changed for a reset.

## The question

With 100 million devices on nine machines, a rejoin took 2.4 times its limit and a lost zone 3.7 times. The stripes of a copy kept step, and slow followers fell out of the log.
Do the changes below bring both within twice their limits, with no follower lost? One machine cannot say: it holds only three such nodes, and has neither unequal links nor hosts that stall.
The smallest cluster that answers it is the same as before, nine machines of 32 GiB and one for the driver.

## The table

One run of "Hold the log for the last spare follower, and let each source of a copy send at its own pace", with trial switches and logs added. It lacks the round's other work on speed.
It had 27 brokers and not nine, so that a third could die three times. The zone's nodes were killed, and not cut off. Two connections into one machine carried 310 to 650 MB/s together, and one 44 to 437.
It ended with `verify` and the check of every row. No call failed, no answer was wrong and no lease was lost. The lead moved six times for a host's stalls.

| phase | before | now | least | how the least was counted | half, 90% and the last of the machines, s | half, 90% and all of the calls, s | p50 / p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Load: 126 million calls | 287 s | 202 s | 106 s | 6.7 µs a call, on eight cores | All within 1 s of the end | 120, 185, 202 | A commit took 20 |
| Wave at 60,000 | p50 10.7 ms | 6.5 ms | 3.6 ms | Two round trips, as before | | | 6.5 / 11 |
| Flat out | 440,000 | 604,000 | 830,000 | 9.7 µs a call | The same | | 35 / 106 |
| A node rejoins | 156 s | 74 s | 38 s | 24.7 GB at the 653 MB/s of its two neighbours | 74 | | 11 / 20 in the median second |
| Another, three times | | 115, 73, 77 s | 71 s | The same at 347 MB/s | | | 8 to 12 / 13 to 21 |
| The lock manager's zone and a third of the brokers die: 42 million calls | 243 s | 112 s | 54 s | What 830,000 leave beside the wave. It was 65 s before | All six within 1 s of the end | 60, 96, 109 | 42 / 329 |
| The zone's three nodes rejoin | 279 s | 159 s | 89 s | As before | 126, 159, 159 | | 23 / 52 in the median second; p99 827 in the worst |

The kill at 170,000 a second was missed, since the lead had moved 8 s before it.

| percent of the cores, up to the 90% mark | computing | sending | pages | disk | waiting for the host | idle | the loop runs | mean commit, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Load: the first lock manager | 28 | 19 | 5 | 0 | 1 | 48 | 50 | 20 |
| The others | 17 | 14 | 4 | 0 | 6 | 58 | 45 | |
| Wave: lock manager | 21 | 28 | 0 | 1 | 2 | 47 | 56 | 3.6 |
| Followers | 5 | 6 | 0 | 1 | 3 | 85 | 32 | |
| Flat out: lock manager | 48 | 25 | 0 | 0 | 1 | 26 | 62 | 21 |
| Followers | 16 | 12 | 0 | 0 | 3 | 68 | 45 | |
| Rejoin: the joiner | 24 | 22 | 6 | 0 | 1 | 46 | 62 | 6.2 |
| Followers | 6 | 8 | 0 | 1 | 4 | 81 | 37 | |
| Lost zone: lock manager | 43 | 23 | 0 | 0 | 6 | 28 | 58 | 23 |
| Followers | 14 | 12 | 0 | 1 | 5 | 69 | 40 | |
| Three rejoin: the joiners | 17 | 17 | 4 | 1 | 9 | 52 | 56 | 26 |
| Followers | 9 | 13 | 0 | 2 | 28 | 48 | 50 | |

The lead moved during the load, so the load's least is too low by what the second lock manager spent.

**Why the last were last.** The rejoin of 115 s lost 21% of its time to its host. The three joiners shared sources that sent each between 5 and 74 MB/s.
In the lost zone no follower lagged. The log mostly rotated, with 3 MiB on its way for 20 ms, and the lock manager's machine was two thirds busy.

## Sources at their own pace

A part is installed just after the entry that it shows, and was acknowledged only then. So every stripe had 4 MiB on its way for as long as the slowest one's queue took, and all sent at one rate. Each also had an equal share of the rows.

| option | verdict |
| --- | --- |
| Install a part early or late, and repair it from the log | Indexes and schemas would meet states that never were. Not built |
| Split a stripe when another ends | It needs new messages, and every finished stripe goes on bringing entries. Not built |
| **Acknowledge a reply when it comes**, while under 16 MiB of its stripe wait | Chosen. Two sources then sent 36 and 144 MB/s side by side |
| **The stripe that is behind trades sources with one that is ahead** (`SourceTrades`) | Chosen. Only the joiner changes, so sources of any release serve it |
| Four sources in any zone | 68 s, just after 77 from the two neighbours. Too little for bytes that clouds charge for |

The two changes were not timed apart. The first alone leaves the slow source its whole share, and the second alone sees no difference in pace.

| until ready, s. The builds took turns | before | now |
| --- | --- | --- |
| In the simulator: 40 MB from sources of 8 and 2 MB/s, which need 4 s | 10.4 | 4.8 |
| One node, from two neighbours that were mostly equal | 114, 102, 80 | 115, 73, 77 |
| Three nodes together, from unequal sources; one run each, with 23% and 28% steal at the sources | 284, 290, 291 | 110, 126, 159 |

The second row is within the hosts' own changes. A pace was first judged over 64 MiB, and chance then made four trades in two seconds. It is now 256 MiB, which has not run at full size.

## The last spare follower

The [bug's record](bugs/a-much-slower-follower-falls-out.md) has the rule. While the zone was away, one follower's link was capped at 70 MB/s, about half of the log, and a third of the remaining brokers died for each row.

| | devices are back | p50 / p99, ms | the slow follower |
| --- | --- | --- | --- |
| Pauses of a third of the time at most | 136 s | 30 / 403 | It fell out after 23 s, began seven copies, and left a bare majority for 541 s |
| Longer pauses for the last spare | 225 s | 94 / 846 | It stayed about 300 ms behind, and the log ran at nine tenths of its link |

In the second row 651,000 attempts were refused, no call failed, and the slowest took 11 s. That was in nine seconds before the lead left a stalling host, and the log was not being paused in the six of them that we looked at.

## Ending a lease by one record

One record could gain at most what the sweep costs, so the sweep was switched off to find that. Nine nodes of three cores held ten million devices on one quiet machine, with leases of 2 s. A third of the nodes and brokers died.

| one run each | devices are back | the sweep's part of the loop's time |
| --- | --- | --- |
| As it is | 13.2 s | 6% |
| No sweep at all | 12.1 s | |

**So it can gain 8% at most, and was not built.** The guess that the sweep deletes rows beside the calls that replace them was wrong. While calls queue it has a sixteenth of the time, and deleted about a thousand rows a second or fewer.
[Watches would pay](lease-rosters.md#why-not-one-record) for one record with a wait for every delete.

## The slowest call after a kill

The JVM's log of thrown-away code was joined with the source lines, on three nodes of two crowded cores. A warm heir met 31 to 37 traps in its first second, and now 15 to 18.
Its optimising compilers worked for 220 to 300 ms in the first half second, and now for 125 to 150. Each figure is of two kills.

| cause | change |
| --- | --- |
| `ThreadTuner` wrote a system call's argument through a `ByteBuffer` over native memory. That undid all code that uses any buffer, half a second after a takeover | It copies an array |
| A toy node has up to twelve workers and had six callers, so no batch ever held two callers' calls | Sixteen callers |
| No toy read missed the cache after its first calls, which the compiler does not see. No toy call waited for room in the log | Small budgets |
| No toy key had two arguments, and no read only asked whether its row exists | Two more kinds of step |
| The toy nodes had another gauge of the heap, and the real loop tested whether it leads | The real gauge, and the test is made elsewhere |

The missing batches were first put down to too short a queue. Pausing the toy leader changed nothing.

**On nine quiet nodes of three cores no gain showed.** At 300,000 a second the lock manager was killed three times, 10 s apart. The builds took turns, and every answer was right.

| ms | 0.8.0 | now |
| --- | --- | --- |
| The slowest call of each run | 1,107, 361, 718 | 397, 398, 1,247 |
| The worst second's p99.9 after the first two kills | 267 to 488 | 311 to 701 |
| After the third | 350 to 1,098 | 349 to 682 |

In five of the six runs the third heir had not ended its warm-up. In four it then [began another as the lock manager](bugs/a-new-lock-manager-begins-a-warm-up.md), which was mended after these runs.
Two other settings had one run each on the old warm-up, whose own worst p99.9 was 512 ms. Compilers at nice 10 gave 433, and three compilers in place of seven gave 295. Both are within that spread.

## What stands in the way

| aim | obstacle | the measurement that shows it |
| --- | --- | --- |
| 0.3 s after a kill | Compiling on the calls' cores | Nothing commits for 60 to 130 ms. In the first 250 ms a warm heir's compilers take 170 to 260 ms of its three cores, and its workers 130 to 180 |
| | A warm-up that is slower than the kills | It takes 18 to 22 s beside 300,000 a second, and begins 3 to 5 s after the kill that made the heir |
| 6 s after five of nine restart | Cold code, and then the lock manager's limit | In one run the first commit came 3 s after the start, and the wave's own backlog was gone after 8. The 2.5 million returning calls alone need 5 s |
| A lost zone within twice 54 s | One window for each commit's time | The lock manager's cores were idle for 28% of the time, with commits of 23 ms |
| A rejoin nearer its links | Not found. It may be the joiner's machine | It took 330 to 370 MB/s in the quick runs, from two sources or four, with its loop at most 62% busy |
