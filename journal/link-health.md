# One measure of a link's health

> **Overturned in part.** A zone is now judged by [the delay that its stalls add](lossy-zones.md), and `Outages` is gone.

## The problem

Every part judged a link as either up or silent, by fixed times. Real links fail in between: they stall for a while and come back, or they are simply long.
[A zone that stalled for 300 ms in every 500](bugs/a-faltering-zone-makes-calls-late.md) kept the lead and its readers. [Round trips of a second](bugs/slow-links-keep-no-lock-manager.md) kept no lock manager at all.

## The measure

`LinkHealth` takes the round trips of one link. An answer is *late* if it takes 20 ms more than twice the usual. The next question that is asked after it tells what that meant:
a quick answer makes it a stall, and another late one a longer way. That one rule keeps a stall out of the round trip, and a longer way out of the stalls.

| it gives | who reads it | for |
| --- | --- | --- |
| The round trip | `Timeouts`, and Raft through it | Turns in an election, the wait for votes, a leader's wait for its majority, and hand-overs |
| That, plus the sum of the stalls | `RackRoutes` | The follower by which entries enter a rack |
| When the last stall ended | `Outages` | Moving the lead |
| The sum of the stalls, which halves every 10 s | `Timeouts` | How long a leader may be silent |
| A ban of 0.5 s, four times as long for each repeat, up to a minute | The client | The node that it reads from |

A leader with calls probes every 50 ms, and at once when a commit is late. It subtracts the time for which its own loop was away. Other nodes probe only while an election drags on, or while the way is long. A client uses its pings.

## The lead

The [examination](sick-machines.md) needs 3.2 s, because loss that spreads over all machines must not move the lead. A zone's stall differs from loss: it ends on all its links at the same moment.
So a stall that ends within 10 ms on so many links that the rest are no majority is an *outage*. The first begins an examination. The second within 30 s moves the lead, if most followers saw no such stalls among themselves meanwhile.
The trial of their links, and the rule that a trouble which follows the lead is borne, apply as before.

| option | why not |
| --- | --- |
| Two stalls on most links, at any times | Light loss gives that within two seconds, on paper. The lead would move while loss spreads |
| Two late commits | Slow followers and a lost packet look the same |
| All nodes probe each other all the time | It would save the first stall, but an idle cluster would pay |
| Probes every 100 ms, as before | Built. With stalls of 100 ms each second, the lead left only after the fourth. Calls are held on their way in, so no commit is late |

On three real nodes at 3,000 a second, `bench measure faltering-leader` had a p99 of 330 ms in the first second of the stalls. In every later second of two spells it was under 50 ms. That is one run.

## Timeouts

Longer waits after each *failed* election existed already, and do not help starved nodes: [their needless elections are won at once](background-work.md). What shows an election to be needless is that the old leader is heard again.
So each gap of 200 to 1,600 ms in a leader's messages counts as a stall of "the link to whoever leads", also if that leader has been replaced meanwhile. The silence grows by the sum, up to four times `--silence-ms`.
A leader that dies or stays frozen adds nothing, so its successor is replaced as quickly. Doubling the silence after every election would have slowed those failovers too.

Beacons could have carried the round trip between all pairs for nothing. But they do not say how long the echo was held, and their last field is optional, so nothing can follow it.

## A frozen lock manager

The aim was 0.25 s with no commit, where the silence of 400 ms gave 0.45. A silence of 200 ms for everyone was not built: a loop that is busy with one large commit is silent for that long too.

So the lock manager has a second voice. While it has calls, the thread that writes the disk log to the network sends an empty message whenever the loop has not passed for 40 ms (`Pulse`). Normally that is never.
A follower that has heard the leader at least every 70 ms for 5 s, and has itself run that steadily, takes a gap of 175 ms for a stopped process (`FreezeDetector`). It then acts as if the connection had closed, so a majority must still agree.
A leader that is idle, has lately paused, or follows one that was only slow gets the whole silence. So does any cluster whose operator has set another.

With a limit of 90 ms for a steady gap, `WakeUpsTest` had a needless election: four pauses of 70 ms passed for steadiness, and the next of 250 ms for a freeze.
On three real nodes of a badly overloaded machine, a freeze stopped commits for 327, 352 and 398 ms. On an idle one, with nine nodes at 60,000 a second, three freezes in a row stopped them for 451, 235 and 266 ms. The first came 11 s after loading.
The first pause of 175 to 400 ms after a steady spell does now cost an election. Nothing can tell it from a freeze in that time.

## Clients

A client that waits for a read pings after half of the link's patience, and passes the node over once that ping is late. In its own random order it never returns.
The next node may be in the same zone, which would cost another stall. So it asks the next three, and takes whichever answers first, while the stall still lasts.
Nodes that `readFrom` names are taken back when their ban ends. A client's own pauses, and the crowd's delay, do not count against a node.

A read that is already on its way used to move only after about 130 ms of silence. Current look-ups now take that same way, to the lock manager, as soon as the ping is late.
Scans still wait, since a scan may be what holds up the ping, and stale reads too, which must not depend on a lock manager. Asking two nodes and taking the first answer was not built: it needs a call to be in two places, for a gain of one round trip.

## Connections

`ConnectionTimeouts` does not use `LinkHealth`, since a connection must open before any probe can pass. It takes the round trip from the connection's own handshake.
