# One loop, and running ahead of the log

> **Overturned in part.** One loop still runs both logs, but [many workers](request-path.md) run the transactions, and a follower's read [asks for a read index](current-reads.md).

The options below were compared on paper, except where a figure is given.

## One thread for both logs

The starting design gave the two logs separate threads, so that neither could hold up the other. What can hold a log up
is a disk or a full socket, and neither Raft core touches those: both only hand batches to other threads. Meanwhile the rules
that matter most span both logs (stop granting locks the moment either leadership goes; publish in disk order; a reset ends
the registration), and on two threads each would be a race. So one loop runs both cores and the engine. Queues and
connections are still separate for each log.

## Uncommitted state: overlay or undo

A hot key must not cost a round trip of the log, so a transaction has to see the writes before it that are not yet committed.

| option | cost |
| --- | --- |
| An overlay map of uncommitted rows, applied to the tables at commit | Every read probes twice, every write is done twice, on the one thread that bounds throughput. |
| **Write in place and keep the old rows** | Chosen. One probe. Undoing is needed only for an abort or a lost leadership. |

The old rows were needed anyway: watches show them. One format now serves an abort, a rollback after a failover, and a watch.
The cost is that the lock manager has no committed state to read. It reads the tail and holds the answer until that is
committed, which it must do for every answer in any case. A part of a copy is handled the same way.

## No separate read confirmation

Raft's read index was left out. Every answer waits for the commit of an entry proposed after the request arrived, even if
that entry is empty. The memory log has no disk, so this costs the same single round, and there is one mechanism instead of two.

## Exactly once without a session in the disk log

The starting design entered each client in both logs. That puts a flush in front of a client's first memory write, and with
disks hung no new client could work. Here a session lives only in the memory log. The disk log keeps outcomes, and one
number: the highest index whose outcome it dropped unconfirmed. A client that asks again says how far the disk log had come
when it first sent the call, and that tells "no record" from "record dropped".

A plain "everything below N is confirmed" has a flaw: one call that waits for a hung disk stops N, and the results of the
thousands of calls behind it pile up on all nine nodes. So a confirmation also lists its exceptions.

Refusals and failed conditions leave no record. What keeps a delayed copy of such a call from running later is that a
session is bound to one connection at a time, and a new binding is answered only after the log has committed it.

## A miss does not stop the run

A run that needs a disk row that is not cached cannot wait on the loop. Stopping at the first miss would run a program of
1,000 reads 1,000 times. Instead the row is taken as absent and the run goes on, collecting misses; it is then thrown away,
and all are fetched at once. Only reads that depend on a fetched value need another round.

## Waiting without locks

A one-shot memory transaction that meets a lock waits while holding none. Giving it locks at once would have been simpler,
but with a slow disk it would then block others that conflict with no disk transaction. It takes locks, and so a place in line,
only after being passed over eight times.
