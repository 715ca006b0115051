# The feature level

## The problem

Releases 0.1 and 0.2 could run together only because 0.2 added nothing between nodes. Reading 0.2.0 showed what the first addition would do. `PeerCalls` indexes an array
with a question's kind, so an unknown question ends the process. `DiskTables` takes any entry that is not the engine's for a change of the roster. Two things were needed: nothing
new is used while an old node is there, and an old node that turns up later does no harm.

The second is the harder, because 0.2.0 cannot be changed. It has three checks that can be used:

| check in 0.2.0 | what a real process does |
| --- | --- |
| The first byte of each peer message must be 1 | It logs `it is of version 2, and this node speaks 1` every ten seconds, joins nothing and is never ready |
| The first byte of the disk's identity must be 1 | It logs `the disk log has format 2, and this version reads 1`, and exits with 70. The new release opens the folder again afterwards |
| Bytes after a message's last field are ignored | It works as before, so new nodes can say what they can follow |

`scripts/test-upgrade` keeps all three under test, against a build of the release.

## Options

None of these was a question of speed, so only the last was built.

- **A field of the roster, raised by an entry of the disk log.** This was the first plan, and is what most systems do. But a follower can be sent the entry that raises the level
  together with entries that need it, before it knows that any is committed. The memory log, checkpoints and read replicas do not pass through the disk log at all. Each path would need its own
  guard. And 0.2.0 would read the longer roster without complaint and write it back without the level.
- **The version in a connection's hello.** Connections outlive the rise, so all would have to be reopened, and the simulator has no hellos.
- **The first byte of every message, and of the identity.** A node adopts the level before it reads the rest of the message, and queues it for its log store, which keeps the order of writes.
  One guard covers every path. Chosen.

With the last, safety does not depend on when the level rises. The rule for raising it only protects availability, so it needs no consensus: the disk leader flushes the level and then uses it.

## What it costs

Nodes learn of a rise at different places in the logs. So applying an entry may never depend on the level, and new behavior needs a new kind of entry. The disk checksum begins at such an entry.

Read replicas are in no roster, and are known only by their pulls. The leader waits until it has heard of no older node for 4.8 s, which is three times as long as a replica waits before it turns to another source.
An old replica that is cut off for longer than that is turned away when it returns.

An automatic rise closes the way back five seconds after the last restart. `--max-feature-level` is for operators who want it open for longer.
## Dropping level 1

In 0.4 a running cluster is at level 2 or 3. A folder of level 1 is simply opened at level 2, since a rise only ever adds kinds of entry. What went is the code that
wrote the old forms, or put up with a node that lacks the new ones. The code that reads them from a disk stays, and `scripts/test-upgrade` opens a folder and a backup of each release.

The first byte of a message may still be 1, because a node of 0.3.0 sends that until it has read its disk. A node of 0.2.0 is turned away earlier, at the hello, where it shows no pass.

A backup used to carry no level, so a node that was held at a lower one would start on it. The level is now in its first line, and `restore` puts it in the folder's mark.
A backup of level 2 keeps the old first line, so that a cluster which is held at that level can still go back to 0.3.0 with it.

## Dropping levels 2 and 3

Six known bugs of 0.5.0 needed a node, a client or a folder of 0.4.0, and three could not be mended while such a program ran. So 0.6 runs only at levels 4 and 5, and still opens the data of every release.

Three facts of 0.5.0 shaped the design.

- A process sends at level 2 until it has read its disk or heard its cluster. A low first byte therefore says nothing of its release. Its report or pull does, by the highest level that it can follow.
- Meanwhile it offers clients only protocol 2, and refuses any other with the final code `incompatible`.
- It adopts any level that it can follow from a single message, and never goes back.

| option | why it lost, or won |
| --- | --- |
| Start every process at level 4 | One message would draw a node of 0.5.0 out of a running cluster of level 3, which may need it for its majority. The folder could not go back either |
| Run at level 3 until the leader raises it | Every check of the level stays, and with them five seconds in which an era cannot begin |
| Exchange only reports below level 4, and let any seat raise old folders | Chosen. With other seats, nothing is elected or applied below level 4, so the checks go |

A seat raises its folder once it hears a majority, none of them has a leader, and it hears no older seat. If a seat is silent it waits 4.8 s first, since that one may be old and running.
The rise needs no consensus, for the same reason as the leader's: it protects only availability. Until then the node tells clients no cluster id, so that a client of 0.5.0 does not take version 4 for the whole cluster's.
One check stays: replaying a log below level 4 marks no lineage, so the folder stays as 0.4.0 knows it.

The client had two options. It could offer version 2 and refuse a low welcome. But it sends reads and operators' orders behind its hello, so a node of 0.4.0 would carry out an order that the client then reports as refused.
So it offers only version 4 and up, and reads the old node's versions from the text of the refusal, which cannot change any more. It retries version 2, and gives up on version 3.

The simulator can no longer write old data by holding the level. `OldFolders` takes from a stopped node's folder what 0.4.0 did not store, and `scripts/test-upgrade` runs the real releases.

## Dropping levels 4 and 5

Four known issues of 0.7.0 began "below feature level 6", and none could be mended at those levels. So 0.8 runs only at levels 6 and 7, and speaks protocol versions 5 and 6.
The design above stays, with the floor moved to 6: a stopped cluster's folders go straight there before their first election (`FolderMigration`), and the leader raises them to 7 as it does any others.

**No single migration entry.** Three fixes needed a step for old data: the tables' ids, the mark for watches, and the comparison before the schema is sealed. A cluster at level 6 can hold such data as well as a folder of level 3,
so the steps belong to the lock manager, and each looks at the stored state to see whether it is due. One entry for all would have tied a schema edit to a comparison that may wait for an operator.

**Folders of 0.4.0 or earlier** have no lineage, and two bugs came from judging them once the others had gone on. Now they wait for every seat, or for `seats lost`, and a late one rejoins empty.
The hard part was to tell a late seat from one that was present, and is merely the last to hear of the rise.

| a seat is late if | why it lost, or won |
| --- | --- |
| It hears any migrated seat | Every seat but the first to rise does |
| The sender's lineage has marks | Replaying an old log gives marks too |
| It hears a process that it did not hear before the rise | If the power goes just after the first seat has stored the level, all the others are late, and the cluster loses its majority |
| That, and the sender's configuration is newer than its own | Built, and failed `SeatsChangedBackTest`. Two late seats heard each other first, and one passed the level on to the other as to a fellow |
| A migrated seat has a lock manager | Chosen. That proves a majority without it, so its disk can be spared. It follows a leaderless stranger only after 4.8 s, when the cluster plainly needs it |

Real processes showed what the simulator had not: `seats lost` never reached a waiting node, since clients send nothing to one that names no cluster. It now names it once a majority is present and no older seat is heard.

**Fixtures.** `scripts/test-upgrade` used to build five releases so that each could write its data. That data never changes, so it is now kept in `testing/fixtures`: six archives of 27 to 87 KB, with
three folders, a backup and the rows of each release, and the brokers' tables of the last two. Only 0.7.0 is built. Held at level 4 or 5, it also stands in for the older running clusters and nodes.

## The rules as built in 0.4.0

### The feature level

Each kind of message and entry belongs to a level (`FeatureLevel`), and is used only once the cluster has reached it.

- **Every message begins with its sender's level.** A node that can follow adopts that level, and queues it for its disk, before it reads on (`Levels`).
  A node that cannot drops the message and says why. So no node reads or stores what it does not understand, whenever the level rises.
- **The disk leader raises it** once every seat answers, and for 4.8 s no seat, joiner or read replica has been older (`LevelRaiser`). Each replica reports the
  oldest node below it to its source. A new cluster starts at the highest level that all its founders can follow.
- **Applying an entry never depends on the level,** because nodes learn of a rise at different places in the logs. New behavior gets a new kind of entry.

If a bug lets something unknown past the level, a message is dropped with a warning. An entry cannot be skipped, so the node halts: it serves nothing, and its
status names the entry.
