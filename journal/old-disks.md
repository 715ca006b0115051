# Exposing an old disk

A disk that comes back from a snapshot has a valid voter id and has forgotten votes and entries. With one stale node it can make a
majority that lacks acknowledged writes. Nothing on the disk itself shows this.

| option | verdict |
| --- | --- |
| Trust the operator to say so | Kept as `--disk-restored`, but a default must be safe |
| A new id at every start, as in the memory log | Safe, but the cluster could not come back from a restart of all nodes |
| The leader notices a log that has shrunk | Too late: the vote comes first, and the leader may be new |
| **Other nodes remember each disk's boots and committed acknowledgements** | Chosen |

Both facts are needed. A rollback within one boot shows only in the acknowledgements, and one across an idle restart only in the
boots. Only *committed* entries count, since a healthy log loses uncommitted ones. `DisksTest` has a case for each.

## A crash during the check

The obvious order is for the node to show its last accepted boot, have the others flush a new one, and then flush it itself. A crash between
the last two steps leaves a healthy disk one boot behind its witnesses. So the order is the other way round: the node flushes every
attempt before it tells anyone, and keeps all attempts since the last accepted one. A healthy disk then knows every boot that anyone
has seen, and there is no window at all. `foundingSurvivesCrashesHalfWay` restarts nodes 1,200 times at such moments, and no disk is
condemned.

There is no request or verdict on the wire. Every beacon carries what its sender remembers, and each node judges itself. So the
check never ends, and a witness that comes into reach later still counts.

## How long to wait for a witness

"Every seat in reach" needs a time limit. At first it was 400 ms for all. But on a busy host a restarted node took up to a second
to open RocksDB, while already answering beacons. When all nodes restart, the only one that knows better could have been passed over
for being slow. A seat that answers but is still opening is now waited for, up to 4.8 s, because its disk may also hang.

## What is left

- A rollback that no node in reach knows of. The leader knows of an acknowledgement at once, and the others within 700 ms.
- A snapshot taken between a vote and the winner's first committed entry, in the same boot, with nothing committed afterwards.
- A node gives up its vote when only its tables are damaged, although its log could have kept it. One path for both was simpler.

A disk that has given up is marked as one that may never found a cluster. Without the mark, damage to every disk would have looked
like a first start, and the nodes would have come up healthy and empty.
