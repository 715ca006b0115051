# An Artemis that started again after a scale-down kept the queues that it had given away

**Fixed.** Found by an independent test of a rolling restart. [Taking empty queues along](a-scale-down-mishandles-some-backlogs.md) had made the split the usual case. Artemis alone splits a queue that had a backlog.

**How it showed.** Once the broker was back, both had an offline device's queue, and the device got 2 of 4 messages. After both restarts, a clean start got the old session's messages.

**Cause.** A scale-down moves the records and the messages, and leaves the queues in the journal, open and in no session.

**Fix.** After a scale-down that has succeeded, the broker deletes the open queues of the sessions that it has sent. One stays if it still has a message, is anycast, or is in the broker's configuration.

**Cost.** One write to the journal of bindings for each queue, before the broker stops.
The session is now the peer's alone, so a device that returns to the restarted broker has moved, and its backlog waits on the peer. In the same test it got none of the 4 messages there, and all of them once the peer had scaled down too, behind a later one.
Not to take empty queues along gave it 4 of 4 at once, but lost whatever was sent while the broker was down.

**Test.** `theBrokerThatHasLeftStartsAgainWithoutTheQueue` in `StopsAndReturnsTest`.
