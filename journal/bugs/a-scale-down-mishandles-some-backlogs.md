# A scale-down of Artemis mishandled some backlogs

**Partly fixed.** Found by independent tests of [the fix for its sessions](a-clean-start-misses-a-scaled-down-queue.md), and by the tests of this one. None of it was new in 0.9.0.

We had thought that most of it needed a change in Artemis. But a stopping broker's activation can be replaced (`Departure`), and the handler that sends the queues can be extended (`BacklogSender`).

| how it showed | cause | fix |
| --- | --- | --- |
| The backlog of a filter with a wildcard broke the scale-down off (AMQ222181), or all of it arrived with one topic | Artemis sends each message to the address that it is going through | Each queue is sent in its own address's turn, and each message of a wildcard to its own address. One that an operator has moved there is set aside |
| A device that subscribed at the peer meanwhile could break it off. With 300 devices, 3 runs of 6 did | Artemis looks for a queue, and then fails if it cannot make it | A queue that exists by then is used |
| A message of QoS 2 that the device had got, and not acknowledged, came again | Its number stays behind | The leaving broker sets it aside once its consumers have closed |
| An offline device whose queue was empty missed all later messages | Artemis makes only the queues that have messages | Those of every stored session are made |
| So did one that had once been on the peer | Its backlog went into the older session's queue, which stayed shut | The older session gives the queue up, and it is opened |
| A backlog was set aside when that older session expired, or when the peer restarted | The queue went with the older session | It lasts while either session does. If the peer has yet to hear of the move, the stamps say which is older |
| A subscription to `#` on the peer got the answers to the sender's questions | Artemis routes them like any message | They go only to the sender |
| A message that had been moved twice was dropped | It keeps its first queue's routing type, which the peer compares | It loses a type that no queue of its address has |

The first version left what it had set aside in the leaving broker's journal, since a move shows in its new queue only once it is stored.
To refuse lasting sessions at the peer during a scale-down would have ended the race too, and would have kept the fleet out just when it moves.

**Cost.** A message that is in queues of several filters is sent, and stored, once for each filter. A wildcard's copy loses its duplicate ID. Each empty queue costs a round trip.

**What is left.** A device whose SUBSCRIBE meets the making of its queue is disconnected, and gets its backlog at its next try. Artemis looks for the queue before any plugin is called.
A backup that scales a dead primary's journal down does so with Artemis's own handler, and so has the first four faults. It makes that handler while it loads the journal, in a call that nothing can replace.

**Tests.** In `StopsAndReturnsTest`, from `aMessageOfQos2ThatWasOnItsWayAtAScaleDownDoesNotComeAgain` to `itOutlastsThatOneThoughTheDeviceHasMovedOn`. `aDeviceSubscribesAtThePeerThoughAScaleDownMakesItsQueueJustThen` and `aBackupThatScalesDownTakesAnEmptyQueueAlongToo` are expected to fail.
