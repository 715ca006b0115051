# Our own Raft, and not a library

**Decision.** Write the core: about 1,500 lines in `raft`, with no dependencies. No library was built into a node for comparison,
so this is a decision by requirements. The speed of the strongest library is measured separately, as a peer in `peers`.

## What was needed

| need | why it rules much out |
| --- | --- |
| No threads, sockets, files or clock | The whole node runs in a seeded simulator, and both logs share one thread with the transactions |
| A log with no disk, and voters that die with the process | Restarting a member with its old id and an empty log is unsafe, so the id must change and the address must not |
| A voter that falls behind keeps voting while it is fed outside Raft | The memory tables have no snapshots, and a copy comes from a follower |
| Heartbeats that never wait for a disk | Memory transactions must go on with every disk stalled |
| An election on a closed connection | The target is 150 ms, and timeouts short enough for that give false failovers |

SOFAJRaft brings its own threads, timers and transport. MicroRaft and Kafka's KRaft take their clock and network from outside and
come closest, but the second and third rows would have meant changing the insides of either. We judged that from their
documented designs, and did not try.

## What it cost

The first version had these faults, in the order that they were found:

| found by | fault | fix |
| --- | --- | --- |
| `RandomFaultsTest`, seed 672 | Stall. A new leader needed a voter that was waiting for a copy. That voter knew a higher commit index than the leader, so it refused the leader's copy, and the leader could not commit without it | A copying voter tells the leader its commit index |
| The same, seed 2875 | Stall. A voter that an uncommitted configuration removed was the only one able to commit it, and did not stand. We had allowed for the last committed configuration, but a restart forgets how far the commit went | A member stands if any configuration from its commit index on names it |
| `RandomClusterFaultsTest`, seed 927 | **Two leaders in one term.** See below | Hearing the term's leader ends a candidacy |
| The fault runner, under the wave | A finished copy was at once followed by another. The leader's heartbeat named the oldest entry on its heap, not in its window, and one that crossed the end of a copy was believed | It names the oldest entry that it can serve |

The seeds are those of the commits before each fix.

**The two leaders.** Votes wait for the flush of the ballot. A candidate with a slow flush heard from the winner of its term and
followed it, and took a change of voters from it. Then its flush finished, and it asked for the votes that it had not yet asked
for. New voters had not voted in that term, and by the *new* configuration it had a majority. Textbook Raft cannot do this, since a
candidate that hears a leader is a follower again. We had kept the candidacy apart from the role, so that late votes from slow disks
would still count, and missed one way in. The core's own random test had not hit it; it took eleven nodes, a seat change and a
late flush.

## Choices inside it

- **One attempt number in place of a probing state.** Every append carries a number that a rejection echoes. The leader rewinds once
  for each number and goes on streaming. This replaced the usual probe and replicate states before they were written.
- **Old entries need no index in memory.** A rejection suggests the follower's last index or its commit index, never a term, so the
  leader needs no terms for entries that are only on disk.
- **Learners belong to the leader**, not to the configuration. A restart costs two configuration entries and not three, and a leader
  that loses a learner has nothing to undo.
- **Turns, not random timeouts.** With eight followers woken by the same closed connection, random delays must be long to avoid a
  split. They stand 10 ms apart in seat order instead, and of two that pre-vote together one gives way.

## The rules as built in 0.4.0

### The Raft core

`Raft` has no threads, sockets, files or clock. It has pre-vote, check-quorum, learners, leadership transfer and joint consensus.

| rule | reason |
| --- | --- |
| Votes and appends never consult the receiver's configuration | It may be behind. A joiner that does not yet know that it votes may be needed for a majority |
| A leader sends entries before its own flush | The two flushes overlap |
| Votes and acknowledgements wait for the flush; heartbeats and their answers never do | With every disk stalled the leader stays, and memory transactions go on |
| A follower is sent at most 8 MiB beyond what it has acknowledged | A slow follower costs bounded memory, and pins nothing |
| A follower with 16 MiB of entries waiting to be applied acknowledges no more | Catching up cannot fill its heap |
| While more than 64 KiB is in flight, a second heartbeat goes on the control connection | A large entry on a slow link causes no election |
| That heartbeat stops once the oldest append has taken 2.4 s, plus 10 s for each MB of it | A leader whose entries do not pass at all is replaced |
| With nothing in flight, the heartbeat itself goes on the control connection | The two logs share one packet each way |
| The commit index rides on the next append, or is sent after 1 ms; in the disk log, 25 ms | Waking a follower costs more than the message |
| Learners are not in the configuration | Each leader feeds whichever strangers it hears, so joining needs no entry |
| There are no leases | A read is confirmed by committing an entry, so no clock decides an answer |
