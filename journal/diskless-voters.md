# Voters with no disk

The memory log must not flush, and Raft is unsafe if a voter forgets. What is a restarted node?

| option | verdict |
| --- | --- |
| The same voter, with an empty log | Unsafe. It and four stale nodes can elect a leader that lacks acknowledged writes |
| The same voter, after a recovery protocol | Not built. It must also cancel the votes that its earlier life left in flight, which is where published protocols have gone wrong |
| A new voter that replaces the old in one step | Unsafe. The old one's late vote plus four, and the new one plus the other four, are disjoint majorities |
| **A new voter, by joint consensus** | Chosen. It is plain Raft, and the same code replaces an empty disk and changes seats |

The price is two entries a restart. On real processes a node was up 30 to 60 ms after its copy ended.

One thing is not plain: the leader must know which of two processes in a seat is the later, or a delayed message could make it
swap the live voter for the dead one. Ids are random and clocks prove nothing. So a new process replaces a known one only by echoing
a beacon that we sent after we first heard the known one (`Peer.take`).

## The copy

A stranger needs the tables, and they have no snapshots. Each part of a copy comes with the entries applied since the last part, so
the source keeps nothing that matters and the joiner can change source at any part.

Nine nodes, 2 million devices, the wave at 60,000 a second, one 32-core machine shared with other work (load average 60 to 80, so
only large differences mean anything):

| version | time of the copy |
| --- | --- |
| One part for each round trip | 17.3 s under the wave; 8.5 and 6.0 s as it ended and after |
| Up to eight parts ahead | 8.5 to 10.5 s in five runs just after the leader was killed; 3.4 s as the wave ended; 4.4 s for a follower |

In the 4.4 s run the joiner's loop thread had used 3.6 s of CPU, about half of its samples in installing parts and applying entries. So the copy
is now bound by the joiner and not by the protocol.

Replies name the place that they continue from (entry and cursor), and not a request number. That made running ahead simple: a
reply either fits or is dropped, whichever source or attempt it came from.

## Wrong guesses

- *A stranger should replay the window if it can.* Finding out took a rejected append, up to 8 MiB of useless entries and a second
  rejection: 0.7 s between knowing the leader and starting the copy. A stranger now always copies.
- *The machine knows the index of its state.* It never sees Raft's own entries, so a part read just after a change of voters named
  an index that was too low. The first test of a rolling restart found it.
- *A leader can always give a copy.* A lock manager's tables hold its uncommitted tail, so it gives a part only once that commits,
  which may need the very voter that is asking. The simulator found the deadlock. A leader whose majority is copying now stops being
  lock manager until it is not.
- *A node that we hear can be a source.* Across a one-way cut it never hears the request, and the joiner waited on it while the
  cluster needed its vote. `PartialConnectivityTest` found it.
- *A whole copy may serve reads.* It may be seconds behind. The fault runner saw "no such table" for an old table. A node now
  serves only once it has caught up.
- *With no disk, an entry can be acknowledged at once.* Then nothing slows the leader to the follower's speed. A follower that had missed
  5,000 entries held 3,470 of them unapplied on its heap (`SlowFollowerTest`); with a real window that is most of 192 MiB. It now
  withholds its acknowledgement until it has room.

## The rules as built in 0.4.0

### A voter lives as long as its storage

Raft is unsafe if a voter forgets a vote or an entry. So no voter forgets: it dies, and another takes its **seat**. A seat's voter in
the disk log is a random id on its disk. Its voter in the memory log is a random id made when the process starts. Every message
names the cluster and both voters, and in the memory log the epoch.

A restarted process or an empty disk is therefore a stranger. It catches up as a learner, and then replaces the seat's dead voter by
joint consensus (`Voters`). One step would not do: the dead voter's late vote plus four others, and the new voter plus the other
four, are two majorities that share nobody.

A process is **up** from when it knows that a committed, non-joint configuration of the memory log names it, until it ends. A
voter that has only fallen behind stays up. While it fetches a copy it votes by the log that it had, does not stand, and
acknowledges nothing.

### Founding

The first seat by name founds the cluster, once every listed seat answers with a blank disk and the same list (`Founding`). It
flushes a **charter** (a random cluster id and the first voters), and the others take it from whoever has it. First it listens for 400 ms, and
joins any cluster that has a seat for it, since its list may be from before that cluster grew. A disk that ever held
data is never blank, so losing every disk does not pass for a first start. Restored folders found a cluster only with the same
backup, and its first epoch is the wall clock in milliseconds. Clients and read replicas are told the cluster's id only once its first epoch has begun.

### Gossip

Each node sends every seat a **beacon** every 700 ms: at once when its standing changes, and every 25 ms while it is joining or there
has been no lock manager for 100 ms. A beacon carries the charter, the committed **roster** (epoch and seats) and the node's state in
both logs. It also echoes the receiver's clock from the last beacon that came the other way. That makes it a poll, since the
receiver knows that it was made after that moment, and it tells a seat's new process from a late message of the old one.

A node is not ready while a seat that others hear has never reached it. A node that has connected to a seat, and had no
answer for 3.2 s, looks its host up again and reconnects, since another node may have taken that address.

### Changing seats

`Steward` takes one list of seats to another:

1. The new seats catch up as learners of both logs.
2. The disk log commits the old seats, the new seats and the joiners' ids. The joiners now count as up.
3. Both groups change their voters by joint consensus.
4. The disk log notes that both have finished.

Between 2 and 4, losing the majority of either set resets, and a reset needs a majority of both. Every change of the roster names
the revision that it follows, and is void after any other.
