# What Artemis does with the session of a device that has moved

**The problem.** A device that came back from another broker resumed its older session, and got messages that were published after it had unsubscribed. The rule is now that only the last session counts.
The old one still has acknowledged messages, and in an Artemis cluster it shares its queues' names with the new one.

## Stopping the old queue

| option | outcome |
| --- | --- |
| Discard the session | Loses the backlog, which a cluster with a `redistribution-delay` used to pass on to the device |
| Disable the queue | Not built. By Artemis's source, a broker chooses one queue of each name first, and a disabled one then drops the message. So the new session would lose messages |
| A filter that matches nothing | Chosen. Peers hear of it, and a message that is already in a bridge still arrives |

The filter was first stored with the queue, by Artemis's own update. That had three faults, and [one lost messages](bugs/a-peer-keeps-a-shut-filter.md). A broker that ran without the plugin kept the queue shut for good.
A joining peer was told the stored filter, so the plugin had to correct a private record of Artemis's. And since no update passes a second hop, a cluster with `max-hops` above 1 could retire no queue, and set each whole backlog aside.

Now the filter is changed only in memory, and a map in the journal says which queues are shut, and from which message on. Every joining broker is told the open filter, and neighbors then get the present one.
So a distant broker errs only by sending too much, which that boundary sorts out when the device returns. A new queue at each return would need no update at all, but the backlog would have to be copied, and Artemis drops what a bridge holds for the old one.

## Giving the backlog back

Keeping the old subscriptions and only clearing "session present" needs no care for queues with no session. But it delivers what the device has not asked for, with its old subscription identifiers, and Artemis runs no hook
when an existing subscription is renewed. So the session ends, and its queues are on offer for one connection. A new consumer puts the old filter back. What is left goes to `$twinlog-undelivered`.
The dead-letter address was no choice, since Artemis drops the message if there is none.

## Which messages came after the move

News of a move can be minutes late. The first design called all news late for 10 s after any silence of 2 s. It set a backlog aside for no reason in the first test after a slow start.
`MoveTimes` now asks for Twinlog's version twice a second, and compares the move's version with those answers. Setting aside all since the last answer would be exact, but would take the last half second from every backlog, so prompt news counts as the move itself.

## Stamps

Artemis has no place for a stamp inside a session. One beside it could pass to a session that replaced its own while the broker ran without the plugin. Queues are numbered from one sequence, so the plugin records where its run ends,
and a session with no older queue loses its stamp. In case of a crash, that record is the end of the present batch of 2^31 IDs, to which Artemis then skips. [A fixed distance ahead](bugs/a-replaced-session-keeps-its-stamp.md) was wrong near that end.
A run with real plugins of both releases showed that this also took the stamps which 0.7.0 had given after a rollback, so a stamp that is newer than the record stays.

A wrong guess: Artemis also stores the subscriptions of clean sessions, so a crash seemed to leave sessions with no owner that would lock their devices out. Code to recognize them was written,
and then removed when its test passed without it. Artemis 2.58 gives such a session an expiry of 0, and ends it as it loads. The test stays.

**Tests.** `MovingDevicesTest`, `RetiredQueuesTest`, `SessionOwnersTest` and `MoveTimesTest`.
