# What Aedes does with the queue of an outdated session

**The problem.** A device that has been at another broker is told that it has no session here. Its old queue may have acknowledged messages, which a plain Aedes would deliver. It may also have messages that came after the device had unsubscribed elsewhere, which it must not get. Aedes's stores note no time in a queue.

These were weighed by reading the stores' sources. Only the last was built.

| option | why not |
| --- | --- |
| Set the whole queue aside | A device that was away for a second loses what was waiting for it |
| Stop queueing at the news of the move, and deliver the queue on return | The news comes after the other broker's CONNACK, and much later if the agent is paused or down. What is queued meanwhile cannot be told from the rest |
| Copy the queue to a client ID of the adapter's own | A CONNECT would wait for the copy, and the store for Redis shows only the first 1,001 messages of a queue |
| **Deliver a message when the device subscribes to it again** | Chosen. It needs no time, and a device that is told of no session subscribes anyway |

**How it works.** The session keeps its queue, and has the hidden subscription `$twinlog/backlog` until a connection finds that queue empty. While it has that, Aedes is shown only the messages that match a present subscription, and those that a program sent to this client.
Each SUBSCRIBE claims the others that it matches. The next connection that resumes a subscription sets the rest aside, with a warning and an event for each, because they would otherwise block the first 1,001 places on Redis for ever.
The news of a move only stops the queue from growing.

**A trap.** When a live message matches two filters, Aedes clears "the first queued message with no packet identifier". In memory, that is a waiting one. So waiting messages are given identifiers above 65,535, which are taken off again on delivery. On Redis all subscribers share one copy of a message, so it must not be renumbered, and need not be: that store clears only what its own process has numbered.

**What it costs.** A device that moves subscribes again, and a new message can overtake its backlog. Tests are in `adapters/test/moves.test.js`.
They also passed, once, with MongoDB 8.3 in the place of the store in memory.

**Under load.** For 30 s, thirty devices sent messages of QoS 2 and moved at random among four Aedes, two of which shared a Redis. They moved before and after each PUBLISH and PUBREL, half the time without closing, and the lock manager of three nodes was killed. Of 2,497 acknowledged messages over 3,605 connections, none was lost and none was published twice (one run, on a crowded machine).
