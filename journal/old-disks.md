# Exposing an old disk

> **Overturned in part.** A count of flushes that matches no longer lets a disk vote: [a restarted node never vouches for its own disk](restarted-disks.md).

A disk that comes back from a snapshot has a valid voter id and has forgotten votes and entries. With one stale node it can make a
majority that lacks acknowledged writes. Nothing on the disk itself shows this.

| option | verdict |
| --- | --- |
| Trust the operator to say so | Kept as `--disk-restored`, but a default must be safe |
| A new id at every start, as in the memory log | Safe, but the cluster could not come back from a restart of all nodes |
| The leader notices a log that has shrunk | Too late: the vote comes first, and the leader may be new |
| **Other nodes remember each disk's boots and committed acknowledgements** | Chosen, but not enough: see [witnesses out of reach](#witnesses-out-of-reach) |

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

## A disk from when there was one seat

Found by reading. A cluster grows from one seat to three, and the founder's old disk comes back. By its own roster it is the whole
cluster, so it had nobody to ask, passed at once, and committed a second history under the same cluster id, although the two nodes that
knew better were in reach. Their next beacon could be 700 ms away. Asking the seats in the node's settings is not enough, since a machine
restored from a snapshot has the old settings too. So a lone voter now listens for 1.6 s at every start but its first. That is what a
restart of a one-node cluster pays.

Empty disks had the same hole. The first three seats of a cluster that had grown, wiped and started with their first list, founded a second cluster
and answered clients from empty tables, while the others' beacons were arriving. Only listed seats were asked for a charter. Now any node that
lists this one counts, a beacon goes out as soon as a connection to an absent seat opens, and a founder listens for 400 ms first.

## A disk that refused a write

Such a node used to store nothing until it was restarted.

| option | verdict |
| --- | --- |
| Retry the write | Unsafe: after a failed `fsync`, Linux may mark the pages clean, and the next one succeeds |
| Exit, and let a supervisor restart it | Takes the node out of the memory group. Disks that fill together would reset the memory tables |
| Reopen inside the store, and replay what was not synced | Looks like a hang to the rest, but needs its own copy of every unflushed write, and the simulator would not run it |
| Reopen at once, until it works | The member is gone while the disk is full, so with every disk full there is no lock manager |
| **Keep the member, probe beside the stores, then reopen both as a new boot** | Chosen: it is the path of a restart, which every seed already runs |

A disk that was condemned stays so: if setting it aside is what failed, that is what is tried again. On three nodes with real full file
systems, one node and then two at once were back within 2 s of having room, under a load whose history passed the checker.

The test with every disk full showed an older fault. The leader handed over at its first failed write, no election could be flushed,
and memory transactions stopped too. The same happened when a majority hung and one follower did not. A leader whose disk is unwell now
proposes an empty entry, and hands over only once that has committed.

## Witnesses out of reach

Release 0.2.0 let a disk in once a majority had flushed its boot. That majority can be the disk itself and the very nodes that missed what it has
lost. We had written this down as a limit that no protocol could pass, and the simulator put old disks back only into a calm cluster. Both were wrong. With
the witnesses cut off, a scripted test failed on 3, 5 and 9 seats, with and without a reboot. On five, one side had committed 64 entries and the other went on from 11.

| option | verdict |
| --- | --- |
| Always hear five of the other eight | Safe, but five killed processes of nine could not come back by themselves |
| A new id after every reboot, keeping the files | Safe while the others have a leader. After a power cut no voter is left |
| Count a blank seat as a witness | Unsafe: the old disk, one blank disk and three absent ones are a majority |
| A count of flushes in a file on any disk, with the kernel's boot id | A file system can be rolled back without a reboot, and take the count with it. A write could also stall the loop |
| **Five of eight or everyone, spared by a count in a tmpfs** | Chosen |

The first design was to vote only above the highest term that the witnesses report, and for no log behind the newest of theirs. Arguing it through found four faults.
None was found by a seed.

- **A promise can be used late.** A leader that the node cannot hear still holds its forgotten acknowledgement. It can get a witness's after that witness
  has answered, and commit. A candidate one term above every witness can hold its vote in the same way. So the witnesses first move on by one term.
  That is an election, so it is skipped when every seat answers, which is the ordinary reboot.
- **A fixed floor can never be reached.** If the node with the newest log dies after a power cut, nobody may vote for anyone. The floor is now the lowest that
  enough witnesses support, and is worked out again while the doubt lasts.
- **A count can vouch for a folder that has since run elsewhere.** It now names the boot, and witnesses count only once they have flushed that boot.
- **A leader never resent what a follower had acknowledged.** That did not matter while every such follower gave up its id.

## Giving up too early

A disk that was known to be old set its files aside at once. With `--disk-restored` on every node that left no voter, and a second start overwrote the
files. Snapshots of different moments did the same with no flag, because the newest exposed the others. An old disk now keeps its id until a leader
has a majority without it. If there can be none, the old disks go on from the newest of them, but only on the operator's word.
What witnesses saw before that must stop counting, so the boot count jumps to a new era.

## A conflict is not yet a fork

The plain rule would halt a follower whenever a leader's term differs at a committed index. But tables may hold an entry whose
committing term the log had not flushed before a crash. A deposed leader can then conflict with it and do no harm. So a conflict only stops the follower from
taking entries, and it is a fork once that leader has committed the position too.

At first a restarted node knew only its tables to be committed, and they can be 24 MiB behind the log. It would have let a leader overwrite the only copy
of the other history as an uncommitted tail. The commit index now rides on each flush of the log.

Forty seeds of one scripted fork, in which seats that were declared lost come back, found two more faults. The returning seats exposed the old disk that the
operator had let go on, which took a vote from the new history. And they elected leaders that they then refused, for ever and with no word of a fork, since
no such leader could commit. Now a boot that went on by the operator's word is not exposed, and a conflict with an entry whose committing term is known is a fork at once.

## `seats lost` is not remembered

After `seats lost`, the next reboot of a survivor waits for the same seats again. That was reported as a fault, and it is still so. The reason is that the lost seats may have
come back meanwhile, committed with that one survivor, and gone again. If its folder was then put back, nothing in reach shows it. The options were argued, not built:

| option | verdict |
| --- | --- |
| Each survivor stores the declaration until it hears the seat again | Unsafe: in the case above one old disk loses commits, which the guarantees rule out |
| The declaration takes the seats' votes in the disk log | Safe, but if one survivor then dies, eight intact disks of nine cannot elect a leader |
| A returning seat must be noted by two survivors before it takes part | Probably safe, but it needs a stored mark, a new field and a way to stop a live member, and has the same wait in another place |
| **The command's answer says to remove or replace seats that are gone for good** | Chosen. A change of seats is the remembered form, and `OldDiskTest` shows that no reboot waits after it |

`--lost-after-silence-ms` does not end this wait either. It agrees to lose memory tables, and a timer must not give up disk commits.

## What is left

- The rule is argued and simulated, not modelled.
- A machine rolled back with its process, when no witness is in reach.
- In a fork that began no [era](bugs/h4-two-histories-share-their-counters.md), entries above what a node knows to be committed are overwritten without notice.
- A node gives up its vote when only its tables are damaged, although its log could have kept it. One path for both was simpler.

A disk that has given up is marked as one that may never found a cluster. Without the mark, damage to every disk would have looked
like a first start, and the nodes would have come up healthy and empty. A crash just before the mark is written leaves only the tables to show
that the disk was used, so their first write is always flushed.

## Ready too soon

One simulator seed in 100,000 (542795000016917, at 38b81b4) left the disk log without a leader for good. Two of five disks were being replaced, and their nodes said
that they were ready once the *joint* configuration was committed. Every disk then filled, so the entry that ends the change reached none, and a third disk was lost.
A majority of the new voters was intact, but an election still needed a majority of the old.

Raft could have been changed to elect by the new voters alone once the joint entry is known to be committed. Instead a newcomer is ready, and deletes the files that it set
aside, only when the change has ended: operators go by that signal, and it leaves the consensus rules alone. `DisksTest` has the case.

## A founder that was wiped at once

In seed 7117004596 the founder lost its disk just after the others had taken its charter. Their disks hung, so they still reported themselves blank, and it founded a second cluster that nobody could join.
A disk now stops being blank when it takes a charter, and not when it has stored it. It reports itself orphaned meanwhile. "Opening" would fit better, but a boot check waits for such a node, and a full disk could stay there.

## The rules as built in 0.4.0

### Old and damaged disks

An old copy of a disk has a valid id, and has forgotten votes and entries. Nothing on it shows that. So at each start a node:

1. flushes a new **boot** (a count and a random id) before telling anyone, so that a crash cannot make a healthy disk look old;
2. compares the disk with its **tally**, a count of its flushes that is kept in the machine's memory (`Tally`). The count is raised
   before a vote or an acknowledgement leaves, so a disk that has reached it has lost nothing that anyone relies on;
3. compares the disk with what every seat in reach remembers of its boots and committed acknowledgements (`Witness`, `BootCheck`).
   It waits 400 ms for a silent seat, and 4.8 s for one that is still opening its own disk. A lone voter waits 1.6 s, in case seats
   that were added since come looking for it. This comparison goes on while the node runs;
4. waits until a majority of its voters has flushed the new boot.

| the disk is | because | what follows (`DiskTrust`) |
| --- | --- | --- |
| current | It has reached the tally | It takes part at once, so a bare majority of killed processes comes back |
| in doubt | There is no tally for it, as after a reboot | It asks the other seats |
| old | It is behind the tally or a witness, or has `--disk-restored` | It takes no part. Once a leader has a majority without it, it is rebuilt |
| forked | It has committed another history | The same, and its files are kept for good |
| damaged | A checksum fails | It is rebuilt at once |

To be **rebuilt**, a disk gives up its id, sets its files aside and rejoins as a stranger. The files are deleted, and the node is
ready, when it is a caught-up voter again and the joint configuration that took it in has ended.

When too few disks are current to rebuild the old ones, they wait for the operator's word: `--disk-restored` or `seats lost`. Then, once
every other seat has answered or is declared lost, they go on as disks in doubt. The newest log wins, and the next epoch is the wall
clock in milliseconds.

### A disk in doubt

The node looks for a **floor**, a position at or beyond every entry that it may have helped to commit (`Hearing`). It takes no part
until it has one. It then follows a leader as usual, but votes only in terms that it cannot have voted in, and for no log behind the
floor, not even its own. The doubt ends, and the tally begins, when its log reaches the floor (`Doubt`).

| who has answered | the floor | why that is safe |
| --- | --- | --- |
| Every other seat, apart from those declared lost. A blank disk counts as an answer | The newest of their logs | Any leader or candidate that holds a forgotten acknowledgement or vote has told its log and its term |
| Voters who overlap every majority: five of the other eight. A blank or old disk does not count | The newest log of the five that are furthest behind | Each majority that the disk was in has a member among them |

The second way needs a **fence**. A leader that the node cannot hear may hold its forgotten acknowledgement, and complete a majority
later. A candidate may do the same with a vote. So the node takes the term after the highest that it is told, and counts only answers
from voters who have flushed that term. It cannot have voted beyond it, since a candidate needs a majority in the term before.
The fence costs one election.

- **Seats that changed.** The voters are those of the newest log among the answers, and a joint configuration needs the overlap in both sets. Any later
  change was committed by a majority of those voters, so one of the answers would show it.
- **A power cut.** Disks in doubt are witnesses for each other. That is safe with one old disk, since all the others are then intact.
  With two it [lost commits](bugs/h1-old-disks-vouch-for-each-other.md), so 0.5.0 counts only confirmed disks, and [seldom needs the fence](bugs/f1-rebooted-followers-depose-the-leader.md).
- **A folder that moved.** A witness counts only once it has flushed the boot. So if the first machine starts again on the folder that
  it kept, any majority exposes it, although its own tally agrees with it.

### Forks

Two old disks, a wrong `seats lost`, or a machine that is rolled back together with its tally or its running process can still give two histories.
A follower compares each position that a leader sends with what it has committed. At a conflict, or if two leaders share a term, the member
halts (`Raft.fork`). If a crash has lost it the term that committed the entry, the leader may only be a deposed one. It then takes nothing
from that leader, and halts once the leader has committed the position too.

In the disk log the node stores the finding, names it in its status, and waits to be rebuilt. In the memory log the process
exits, and the next one joins as a stranger. A node can defend only the entries that it knows to be committed, so each flush of its log
stores the commit index. It replaces later entries like any uncommitted tail, and takes a checkpoint from a leader whose log no longer reaches back to its own.

### A write that fails

A node whose disk refuses a write stores nothing more in those open files: after a failed flush, the next may succeed without writing
what the first lost. It keeps answering heartbeats, and stays in the memory log. Every 1.6 s it tries a small synced write beside each
store (`WriteFailure`). Once both succeed with 64 MiB free, it closes the stores, recovers them as after a crash, and goes through the
three steps above as a new boot. If the disk then fails again, the first pause doubles, up to 12.8 s.
