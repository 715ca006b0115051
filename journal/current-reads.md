# A follower's current read in one round trip

## The problem

Across zones a current read took twice as long as a write. Counting its hops shows why:

| step | hops |
| --- | --- |
| From the client to a follower, and back | 2 |
| The rest of an earlier question, since only one was out at a time | 0 to 4 |
| The question to the lock manager, and its answer | 2 |
| An entry that the lock manager committed to prove that it still leads, with its relays | 2 to 4 |

That entry also skipped the beat, so a few reads a second woke every node for each.

## The options

| option | hops | why not |
| --- | --- | --- |
| A lease for the leader | 4 | It needs a clock |
| Read at the lock manager | 4 | It is the busiest node |
| Ask a majority for the end of their logs | 5, and a beat | The follower then waits for the news that those entries have committed |
| **Ask the leader for its commit index, and a majority for its term, at once** | 4 | |

Only the last was built (`ReadRounds`). A write takes four hops and waits for a beat, so a read is now the quicker.

## Why it is right

The read arrives, and then the questions leave. If a majority answers in the follower's term, no later leader had been elected when the read arrived. So all that was acknowledged by then was committed by this leader or an earlier one.
The leader answers only once it has committed an entry of its own, so its commit index covers all that. The two kinds of answer need no order between them.

The majority is that of the configuration at the follower's commit index, which by then is at least the leader's answer. A leader that was elected before the read has that configuration or the next, since a change begins only after the last has committed. Their majorities overlap.

The leader's answer goes on the memory log's lane, and the others' on the control lane. At first all took the control lane, so a leader whose log could not leave still confirmed reads. The argument above does not depend on the lane.
On the log's lane the answer stays behind the entries that it names, which the reader must await anyway. It also waits for later entries if the link is queued.

The leader also answers only while it leads the disk log, as before. `RandomFaultsTest` asks for a read index at each step, through crashes and changes of voters, and checks it against all that any member has committed.
Those faults missed a build that left out the majority, so `ReadRoundsTest` cuts a reader off with its deposed leader.

## What it costs

Among three seats, the follower and the leader are a majority, so a round is one question. Among nine it is five, with one to spare, against the eight appends of an entry.
But each follower has its own rounds, where they could share an entry. So while readers overlap, a follower's rounds are 0.5 ms apart.

Read replicas, and clusters below feature level 7, still ask the lock manager.
