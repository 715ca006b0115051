# A zone whose connections stall by themselves

This replaces the rule of *outages* in [one measure of a link's health](link-health.md).

## The problem

The lead left a zone quickly only if its links stalled at the same moments. A link that loses packets stalls each connection by itself, and that was left to the [examination for loss](sick-machines.md).
That takes 3.2 s, and twice as long once any follower reports stalls too, which the leader's neighbours in a lossy zone always do.

The model of zones got stalls that are *apart*: each direction of each connection has one in every period, anywhere in it, of an exponential length. On nine real nodes at 30,000 a second, with a mean of 200 ms in each second, nine seconds of ten were late.

## The design

`ZoneDelays` reads the stalls that the probes have found on each link, and asks what they delay.

| they delay | when | then |
| --- | --- | --- |
| Callers | They are on the way out of the leader's rack, to so many racks that the rest are no majority. There have been four, of 0.4 s in all | The lead leaves the rack |
| Commits | So many ended together that the rest were no majority, for the second time | The lead leaves |
| Readers | They are on the way to one other rack, or to one node, for 0.2 s in all | Its nodes are on probation for 30 s from the last |

A client's connection is like a probe's, so a stall on any link out of the zone stands for late calls. That is why commits alone are the wrong measure: with six links that each stall for a third of the time, a majority is nearly always in reach.

Only stalls count for which both ends were watching their loops, and which are twice as long as either loop has lately been away. A host that holds up a loop holds up the threads that carry its messages, and nothing times those.
The followers must be better, as before. Each now also reports its links to a third rack, since its own rack is most of a majority and hid a loss that was everywhere. The examination begins when a probe is 75 ms overdue, and not at its answer.

The probe names the seats on probation, after its last field, so older nodes pass over that. Such a node tells each client with its next frame, stands last in elections, and is the last choice in a hand-over.
A client keeps to a node that `readFrom` names, which may be in its own zone.

| option | why not |
| --- | --- |
| The same quick rule with no racks | It cannot tell a zone from a loss that spreads over all machines, which must not move the lead. Without racks the examination still takes about 6 s |
| Clients time their reads, and ask the lock manager when one is late | Under overload, or with cold disks, every read would go there. Not built |
| A node on probation refuses reads | Its clients would come back every half second, and meet its stalls again. Not built |

## Results

In the simulator twelve clients in the two sound zones wrote and read. The figures are the seconds until the lead had left, over four seeds before and five after. These are from before the examination began at an overdue probe.

| mean stall / period, ms | nine nodes, before | after | three nodes, before | after |
| --- | --- | --- | --- | --- |
| 200 / 1,000 | 6.0 to 6.2 | 0.9 to 1.9 | 3.7 to 4.3 | 2.2 to 3.6 |
| 100 / 300 | 5.9 to 6.0 | 0.7 to 1.4 | 3.5 to 4.0 | 1.0 to 1.6 |
| 60 / 500, inward only | 6.0 to 6.8 | 1.1 to 1.8 | 3.9 to 4.3 | 2.4 to 3.5 |
| 300 / 3,000 | 6.9 to 7.4 | 2.0 to 2.8 | 4.4 to 7.5 | 3.3 to 5.7 |
| 400 / 800, outward only | 6.6 to 7.2 | 1.3 to 1.7 | 0.8 to 4.9 | 0.8 to 4.9 |

With the same stalls in all three zones, nine nodes kept their lead in 25 runs of 25. Three nodes moved it once in four runs of 25, and in two of 20 before.

Five new seeds on the final code were worse. Nine nodes took 1.0 to 1.7, 0.8 to 1.3, 1.1 to 3.2, 2.2 to 3.0 and 1.3 to 3.9 s, in the order of the table, so **2 s held in 16 runs of 25**. Five nodes took 0.9 to 5.7 s.
With stalls everywhere, nine nodes moved the lead once in two runs of 25, and five in none. Beginning the examination sooner showed no gain.

With the stalls in a zone of followers, reads were late for up to three seconds before, and two after. Clients had mostly found their own way out.

On nine real nodes with TLS and 3.4 ms between zones, on a quiet host, `bench measure faltering-leader` gave these. Each is one run.

| stalls | p99 of memory commits in each second, ms |
| --- | --- |
| 200 ms apart in each second, at 30,000 a second, before. The heirs were still cold | 287, 918, 278, 686, 538, 498, 941, 1,519, 1,712, 27 |
| The same, after | 417, 468, 20, 17, 15, 17, 18 |
| One write in a hundred waits 200 ms, at 10,000 a second. Nothing was tuned to this | 515, 540, 508, 20, 17, 17, 14 |
| In a zone of followers, 120 ms apart in each 700, at 10,000 a second and 3,000 look-ups. Not tuned to either | 17, 15, 16, 14, 14, 15. From the third second on, that of look-ups was at most 25 |

**What stands in the way of 2 s** is the number of stalls. Four must be seen while the followers watch, and the hand-over crosses the same links. Three nodes have two such links where nine have six, and rare stalls take longer.

## A crowded host

With 24 busy processes beside nine nodes on eight cores, the lead once moved because its holder was "short of processor time". The scheduler serves first the threads that sleep most. In a later run the followers' loops were 3 to 15 ms late, and the leader's up to three times that.

A trial in which followers spin would hold up commits, and the simulator could not run it. So a follower's lateness is multiplied by eight, for the load that it would get. The lead moves for want of processor time only if that is less than the leader's own, and under 20 ms.
A delay or a loss must be longer than that product too. [The bug](bugs/a-crowded-host-moves-the-lead.md) has the test.
