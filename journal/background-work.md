# Should background work yield?

**Result.** Warm-ups, copies and standby handshakes get only the CPU that the node's loop leaves, and each keeps a least share. The first trial of that rule was taken out again, and [the second](#the-second-trial) stays.
On a quiet machine it then [made a warm-up hold itself back](recovery-timelines.md), so the limit now follows the process's own load.
It does not reach a restarted node's start or its compilers, so [a failover on starved nodes is still slow](bugs/z4-a-failover-on-starved-nodes-is-slow.md).

## The problem

Three nodes share two cores, with TLS. The wave runs at 40,000 a second, and 5,000 clients hold leases of 10 s. That takes 1.8 cores. The lock manager is then killed, and restarted at once.
In two runs before the change, the wave stood almost still for over 30 s. One had three new lock managers. The other had at least two, and most leases fell into doubt.

Each thread's time was read every second or two. The kernel shares cores by thread, so the new lock manager got 0.2 to 0.5 of a core, where it needs 0.9.

| who took the rest | percent of a core |
| --- | --- |
| The restarted node's start, and then its compilers | 50 to 80 |
| Its handshakes, and their sessions | 20 to 40 |
| The next heir's drill, and its compilers | 60 to 90 |
| The copy, at its source | Too little to see |

The needless elections came 7 and 8 s after the drill began. `SurgeDetector` let it begin because it counted commits, and a starved cluster makes few.
Both runs also had a cold heir, through [a bug](bugs/a-routine-comparison-ends-the-warm-up.md) that 0.7.0 does not have.

## The first trial

`BackgroundShare` reads, ten times a second, how long the loop has run and how long it has waited for a core. If it waited for over a quarter of the time in which it did not run, the share halves. Otherwise it rises by a sixteenth.
It is never below 1/32, so all work ends. Each job has a token bucket that fills at that share. Only Linux gives these times, so elsewhere nothing is held back.

| job | pays |
| --- | --- |
| The drill, and the rehearsal at a start | The time that passes while it runs. The drill pays 2 s first, for starting its toy cluster |
| A client's handshake | 1 ms, after a burst of 256. The lock manager and the heirs pay nothing |

It replaced `SurgeDetector`, the drill's fixed wait, and its own timer for noticing the lead.

## What was tried

Each row is one run of the case above, for 22 s after the kill. The first four shared a machine with other clusters, on cores of their own. Fourteen more runs there were cut off before their report, including all three of 0.7.0.
So there is no fair baseline, and no change's own gain is known.

| build | new lock managers | leases ended | the wave |
| --- | --- | --- | --- |
| The drill yields, and so do handshakes at every follower | 1 | **813** | Stalled |
| Only handshakes yield, and not at an heir | **2** | 0 | Stalled |
| Both yield, not at an heir, with only two compilers | 1 | 0 | At its rate after 18 s, and still behind |
| Both yield, not at an heir, from a tenth of the time instead of a quarter | 1 | 0 | The same after 21 s. It was 11 s behind before the kill |
| Both yield, not at an heir, as committed. Other work shared the nodes' cores | **3** | 0, but 1,754 fell into doubt | Stalled. It was 23 s behind before the kill |

- **An heir's handshakes are no background work.** That was the wrong guess in the first row. The heir lacked many connections when it took over, and had to make them then.
- **The second row** suggests that the drill brings on elections. The last shows that they also come without one.
- **Timing a probe on the loop** would have been portable. But the kernel runs a thread that has slept almost at once, so the share stayed at 10 to 30% on cores that were full. It would also hold back a busy node that has cores to spare.
- **Timing each handshake** saw under half of its cost, and a first one in cold code could run up seconds of debt.
- **A low priority for background threads** was not built. A collection must wait for such a thread, and the priority cannot be raised again.
- **Longer election timeouts** were not built. In the logs that were read, each needless election was won at once, so a rule for failed ones would not apply. The last row calls for more patience with a lock manager whose predecessor was also replaced for silence.

## A follower that falls behind

A follower of two cores had been seen to copy its tables again during its drill. Three nodes with two cores each ran the wave at 300,000 a second for a minute, in turns with 0.7.0.
**Neither build made a copy, so that fault was not reproduced.** Only a model in the trial's tests shows that the rule would leave such a follower its time.
It needs real compilers on real cores, so no test is expected to fail. `twinlog bench measure wave --nodes 3 --cores-per-node 2 --rate 300000 --seconds 60 --keep` makes such a run, and a node's log tells of a copy.

| | 0.7.0 | with the rule |
| --- | --- | --- |
| Thousands a second | 235, 295, 299 | 211, 273, 299 |
| p99 of the median second, ms | 6,824, 1,160, 37 | 7,786, 2,529, 43 |
| The drill's length, s | 33, 25, 22 | Unfinished, 64, 61 |
| Seconds that the machine's cores waited for the host | 396, 24, 2 | 285, 39, 3 |

The rule gained nothing there, and the two overloaded runs were worse with it.

## The second trial

All runs in this list were on cores that other work shared, so they show causes and not gains.

- **The restart is the trouble, and not the failover.** With the killed node left down, 5,000 clients moved with one election and lost no lease, and the heir worked off a backlog of 24 s in 12 s.
- **The wave also collapsed with no failover**, while the crowd connected. It ran at 1,000 to 3,000 a second on half a core, which is a thirtieth of what that can do.
  That is nine clients with 64 calls for each round trip. `Credit` took any wait of over 50 ms for a queue, and a starved worker's pass takes longer. A window now shrinks only if its client had calls waiting all the time, or if the wait nears a deadline.
  `CreditTest` models that. On real processes its own gain was not measured, and a log of the windows showed them at 4 to 64 once the calls were near their deadlines.
- **Lower priorities for the compilers** were tried from outside, in twelve runs with and without the rule. In every one the wave was 15 to 35 s behind before the kill, so they showed nothing about the failover.
  The eight runs with the rule had one new lock manager in seven cases and two in one. The four without it had one, two, four and four.
- **One least share for all work was wrong.** At 1/32, a copy of three million devices took 138 s on crowded cores, where the loop always waits. A copy now keeps half of the time, and a warm-up an eighth.

## What is left

The restarted node's start and the compilers are now most of what competes with the new lock manager, and the rule reaches neither. The sweeps of leases and expired rows keep their own pacing. See [the open bug](bugs/z4-a-failover-on-starved-nodes-is-slow.md).
