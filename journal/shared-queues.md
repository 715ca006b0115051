# Shared and exclusive queues

Queue definitions lived in each broker's own journal, and Artemis's `exclusive` meant one consumer on each broker. The options below were compared on paper.

## Owners

An exclusive queue needs what a client ID has: one owner, a release that is repeated, and a rank for when two come back after a reset. So a second registry keeps the owners.
Its `check` step writes the definition, which makes a declaration one mixed transaction.

A temporary queue's definition is not stored. No other broker needs it, and a disk row would need a sweep after each broker's death.

## When a declaration is shared

| option | verdict |
| --- | --- |
| Afterwards, in the background | Two brokers could both accept one name, and a client could be told of a queue that a crash then loses |
| In an interceptor for each protocol | Four protocols and the management API, on threads that must not block |
| **In `beforeCreateQueue`** | Artemis holds its post office's monitor there, so other declarations and MQTT subscriptions wait for the commit |

That wait is at most a second, and after one in vain the rest are refused until a probe commits. Sharing is off by default for this reason, and because Artemis's users may rely on standby consumers of an exclusive queue.

## Deletions

A broker that was away cannot tell a deleted queue from one that was never shared, so a deletion leaves a row for 30 days. Messages are in one broker only. Another broker's deletion therefore waits until the queue is empty and unused.
