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
