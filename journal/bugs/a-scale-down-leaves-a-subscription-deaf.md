# After a scale-down of Artemis, a granted subscription got no messages

**Fixed.** Found by an independent test of Artemis with a journal.

**How it showed.** A device moved to a second broker, and the first was scaled down to that one. The device subscribed to its old filter, got its SUBACK and its backlog, and then nothing.

**Cause.** Artemis makes the queues on the peer with the filters that they have in memory. A retired queue's matches nothing, and the peer stored it, with no gate that could open it.
Artemis also sends the records of its sessions. While reading that code we found that each replaces the peer's own record for the ID, so the live session lost its subscriptions at the next start.

**Fix.** The receiver gives such a queue the open filter and a gate, so the sender may be of any release. It stores its own session's record again behind one that arrives.
A queue that 0.8.0 has stored shut has that filter in its pages too. At the next start its messages are set aside, and it is deleted.

**Cost.** None.

**Test.** `StopsAndReturnsTest.aQueueThatAScaleDownBringsGivesItsBacklogAndTakesNewMessages`, `andItsSessionDoesNotReplaceTheLiveOne` and `aCopyThatTheLastReleaseStoredShutIsSetAside`. [A clean start missed such a queue](a-clean-start-misses-a-scaled-down-queue.md).
