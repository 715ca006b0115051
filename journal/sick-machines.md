# Moving the lead off a sick machine

Release 0.2 replaced only a leader that was silent. On nine machines, 100 ms of delay on the lock manager gave a median of 220 ms, and 5% loss a p99 of
0.2 s, for as long as the fault lasted. The aim was to move the lead within 5 s, and never when that would not help.

All figures below are from one 32-core machine at a load average of 40 to 55. They show that the mechanism works, and are no measure of speed.

## What to judge by

Only the last option was built. The others were rejected on paper.

| option | why not |
| --- | --- |
| The time that commits take | Slow followers and too much load look the same |
| The echo in the beacons | One sample in 700 ms cannot show 5% loss within seconds |
| All nodes probe each other all the time | An idle cluster would pay for it |
| The kernel's counts of retransmissions and run-queue time | They are Linux's alone, and the simulator could not run that code |
| **The leader probes while it works, and calls an examination when anything looks slow** | |

A round trip includes the time for which either loop was busy, and a pause looks just like a lost packet. So during an examination each loop looks at the clock
every 5 ms, and its absences are subtracted. A starved node sends only while it runs, so its round trips look fine. Its lateness is therefore counted from when the probe was due.

Nothing that we measure tells a narrow link from a load that would fill any link, since an idle follower's capacity is unknown. We let one hand-over be the
experiment. If the trouble follows the lead, the successor keeps it.

## What went wrong

| guess | what happened | change |
| --- | --- | --- |
| An ordinary hand-over would do | On a link of 16 Mbit/s the memory log's end took seconds to leave. The successor had the disk log, gave up waiting, and handed it back. The lead stayed for all 30 s | The successor raises the memory log's term after 100 ms, and the sick node does not stand. Uncommitted calls are sent again |
| Load cannot make a path longer, so delay is always the machine's | With every simulated link full, the lead moved every few seconds. The queue passed for delay, because the log's flow control had not flagged it | A successor blames the load for any symptom, unless a delay grows fourfold |
| A third of the round trips being slow means delay | With 5% loss everywhere the lead moved once in a simulated minute. The leader's connections carry more, so probably more of its probes wait behind a loss | Two thirds must be slow, unless the log has a backlog |
| The symptom names the cause | A narrow link drops packets and was reported as loss. A standing queue of other traffic was reported as a narrow link | The log line names only what was seen |

## Results

Five processes, the wave at 10,000 a second, `twinlog faults sick-machines`. Seconds until another node was the lock manager, in every run:

| fault | seconds |
| --- | --- |
| A standing queue of 100 ms | 3.9, 3.3, 3.4, 3.6 |
| 5% loss | 4.0, 5.8, 5.2: **twice over the aim** |
| A link of 16 Mbit/s, before the successor could depose | Never, and 2.0 by an election |
| The same, after | 3.0, 3.2, and 1.7 by an election |
| Running for 10 ms in every 50 | 4.3, 5.3: **once over the aim** |
| 2% loss on every machine, for 15 s | The lead stayed, twice |

Loss is slow to prove with few followers, since it takes six stalls. Three nodes flat out for 90 s and for 100 s made no hand-over. Each of those runs had one
new lock manager by election, outside the timed part; in the one that we looked into, the old leader heard of it 400 ms late, so it had probably been paused. Thirty busy minutes and separate machines were not tried.
The kernel had no netem, so the runner makes delay with a token bucket and other traffic, and 300 ms was tried only in the simulator.

## Where the test was made easier

`SickMachineTest` was changed in three places. Each first version was run again later in the simulator.

| change | the first version, run again | now |
| --- | --- | --- |
| The load that fills all five links was lowered from 64 open calls to 16, after the test had failed | Seeds 1 to 6 had 3, 2, 2, 4, 3 and 3 lock managers in 40 s, against a limit of 2 | 64 again, since [the flow has one controller](one-controller.md) |
| A starved loop wakes up to 80 ms late, not 40, after the test had failed | The lead moved within 5 s in eight runs of nine, and after 6.0 s in the other | [40 again](bugs/f4-a-starved-loop-was-made-later.md) |
| Three nodes were given 15 s to leave a machine with 5% loss | Thirty seeds took 3.5 to 5.1 s, and one of them was over 5 s | 5 s again |

## A planned hand-over

The memory log used to follow the disk log, which took 14 ms more in one trace. Now a stopping node hands over both at once, and names its successor to clients
before the election, so that they connect meanwhile. Three nodes at 10,000 a second, alternately:

| | slowest call, ms | longest gap, ms |
| --- | --- | --- |
| Before | 181, 203, 474 | 92, 67, 207 |
| After | 278, 130, 143 | 173, 113, 88 |
| After, the leader killed instead | 276, 258 | 184, 146 |

The noise is larger than any gain, and **the aim of 50 ms is not met**. In two further traces the successor had registered after 48 and 76 ms, and the slowest calls took 283 and 601 ms. It
was still loading classes 200 ms later, about 80 to 100 in that second. So most of the cost seems to be a successor that has not run the request path at speed.

## The rules as built in 0.4.0

### Sick machines

The lock manager probes its followers ten times a second, or every 700 ms when it is idle. If a probe or its own loop is 10 ms late, it calls an
**examination** (`Probes`). All nodes then probe each other, and subtract the time for which their loops were away. The leader looks for a symptom that has lasted 3.2 s (`Checkup`).

| symptom | what the leader sees |
| --- | --- |
| Delay | Round trips of over 10 ms to every follower, or of over 5 ms while the memory log's entries queue |
| Loss | At least six probes held up by 20 ms within 6.4 s, towards most followers. Every 700 ms a probe and its answer have 2 KiB, which finds a path that drops only full packets |
| Too little processor time | Its loop is over 10 ms late, although work and garbage collection take less than a third of its time |

It leaves only if most followers are four times better among themselves, so nothing moves when all are slow. The successor is caught up and has no trouble of its own.

A full link looks sick, and an idle one healthy. So under load the followers first have a **trial**: each sends the others what the leader sends in 200 ms, up to 4 MiB.
Only one that does so twice as fast can succeed it. There is at most one trial in 30 s. Any other trouble that follows the lead to a new machine came with the load, and the lead then stays while it lasts.
Large probes and trials need feature level 3.

For ten minutes, a machine that was sick is not chosen in place of another sick one, is the last choice for other hand-overs, and stands last in elections.
It can still win one, since the cluster may need its log. A node that restarts forgets who was sick.

## Large writes passed for a stalled disk

In two of 12 runs of `CrowdTest` with `2g`, on machines whose three nodes shared one disk, the lead moved because a flush took over a second. The crowd's commits are up to 32 MiB, and the tables write each of them again.
The limit took no account of size. A flush is now late only a second after a disk of 8 MB/s would have taken all recent writes, and at most five seconds after it began. Small writes are judged as before.

The next seven runs with `2g` had no hand-over. But three of 18 later runs, on other machines, each had one for a stalled disk, about ten seconds after the start. Two came within two seconds of each other on separate machines,
so their host's storage is the likely cause. The flushes were not timed, so that is unproven, and `CrowdTest` can fail on such a disk.
