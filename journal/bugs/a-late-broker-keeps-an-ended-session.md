# An ended session on a broker that was cut off took the next session's messages

**Found by** a review.

**How it showed.** A clustered Artemis reached its peers but not Twinlog. The ended session's queue took some of the new session's messages, or passed on its own.

**Cause.** A clean start is answered after 1.3 s, whether or not the old session has gone, and the two sessions' queues had one name.

**Fix.** While any broker has yet to discard an ended session, the ID's new subscriptions get reserved names that include the clean start's version. So the cluster takes them for other queues.
A broker that the device moves to uses such a name too, if it knows a queue that has it. Waiting with no limit was rejected, since it would lock a device out for as long as its old broker is down.

**Cost.** The ended session's queue collects copies until its broker hears. If a device moves while the broker with such a queue is stopped, Artemis may not redistribute that queue's messages, which then wait for the device there.

**Test.** `StoredSessionsTest.anEndedSessionThatLingersSharesNoMessagesWithTheNext`.
