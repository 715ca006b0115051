# A clean start missed the queues that a scale-down of Artemis had moved

**Fixed.** Found by a review of [the fix for scale-downs](a-scale-down-leaves-a-subscription-deaf.md).

**How it showed.** A broker was scaled down to a peer. A device made a clean start there, and its old queue stayed with its messages. After `sessions forget` for the old broker, any user's subscription to the same filter could get them. After the peer's next start, the device was refused until its session was assigned.

**Cause.** The peer gets the queues at once, but loads their sessions only at its next start. A clean start finds queues through the session, and Twinlog did not list the peer.

**Fix.** The leaving broker puts each session's stamp on its record. Once the scale-down is over, the peer keeps the stamp, the expiry and the queues' names in its journal (`BroughtSessions`), and lists the ID. A clean start on any broker, or the expiry, then ends the queues and the record.
The stamp also shows a clean start that came while the queues were on their way. Without one, as from 0.8.0, only later clean starts count.

An independent test found that such a queue was still never retired, and so took half the messages of the device's next session on a third broker. A move now retires it, and a connection to the peer is offered it, as with any outdated session.

To load the record as a session would have needed less code for its end. But the peer often has an older session of that ID, which it cannot be merged with, and a session that Twinlog calls outdated stops queueing.

**Cost.** Two writes to the peer's journal and one row for each session, and a read of that row in each audit until the device is back.

**Tests.** In `StopsAndReturnsTest`: `aCleanStartEndsTheQueueThatAScaleDownHasBrought`, and the six after it.
