# When to reset the memory tables

A reset that comes too soon wipes acknowledged writes while a majority holds them. One that never comes stops the cluster.

| option | verdict |
| --- | --- |
| After a time with no memory leader | Wipes the tables in a long partition or pause. Kept as a setting that is off |
| Count the seats that say "not up" | A rolling restart adds up to a majority that was never down together |
| Poll twice, and count a seat if the same process says "not up" both times | Correct, and the starting design |
| **Stretches of time that must overlap** | Chosen: the same argument, with no rounds |

Being up lasts until the process ends. So a process that we first heard at time A, and that says "not up" in answer to something
that we sent at time B, was not up at any time from A to B, both on our own clock. Beacons already echo the receiver's clock, so
each gives such a stretch. A death that was seen ([deaths](deaths.md)) and an operator's word give stretches too, and one search for a common instant
covers every mixture of the three (`LossEvidence`, about 100 lines). There is no poll to time out or restart, and a new disk leader
can use what it heard as a follower.

The instant must come after the node learned the current roster, and the entry is void if the roster has changed by the time it
is applied. So evidence is never carried across an epoch or a change of seats.

Whether a process is up by the roster's word is decided by the leader, not by the process. A node therefore gives evidence from
its first beacon, before it has opened its disk or knows its cluster.

## What the tests found

- **A seat change that left a seat without a disk voter** (`RandomClusterFaultsTest`, seed 277 at the time). The roster named the
  joiners' processes but not their disks. A joiner that froze just after the change began was entered in the disk group as a dead
  voter, the change was reported done, and the loss of one more disk then cost the majority of a three-seat cluster. The roster now
  names both ids.
- **Two leaders that cannot hear each other**, found by reading. If one node leads the disk log and another the memory log, and the
  link between them is cut, neither has a reason to move and there is no lock manager. Beacons now say whether their sender has a
  memory leader, and the disk leader hands over to a node that has.
- No run has shown a reset without cause. About three in ten of the random runs kill only one node, under all the other faults, and
  must end in the first epoch.

## Speed

A new epoch's first election was won by the first seat by name, which then handed over to the disk leader: 60 ms more on a busy
host. The disk leader now stands first.

## The rules as built in 0.4.0

### Epochs

Only an entry of the disk log changes the epoch. The entry names the processes that start it, and lists absent seats as dead voters.
A node that hears of a newer epoch drops everything of the older one and never goes back, so once the new epoch has a majority the
old one cannot have one.

The disk leader proposes a reset only when it can name **one instant** at which too few seats were up (`LossEvidence`). Each seat
may give a stretch of the leader's own time in which it was certainly not up, and the stretches must overlap. Otherwise a rolling
restart would add up to a loss.

| the seat | its stretch |
| --- | --- |
| answers, and is not up | From when that process was first heard, to the last poll that it answered. The roster's voters and joiners count as up whatever they say |
| has a voter that was seen to die, or has had none since the reset | From when we learned that, to the last poll that ruled out a successor |
| is silent, or refuses connections | None: it may hold acknowledged writes. The cluster waits, and names the seat in `awaitedSeats` and in its errors |
| is silent and declared lost, by `twinlog seats lost` or `--lost-after-silence-ms` | Until now |

With that evidence the reset always happens, even if a survivor seems to hold everything.
