# A returning broker undid a later declaration

**Found by** an independent test of Artemis.

**How it showed.** A subscriber came during an outage, and its broker was killed. It subscribed anew elsewhere, to another address. The old broker restarted, and the new subscription got none of three messages.

**Cause.** The broker wrote the subscriber's definition over whatever the row had by then.

**Fix.** A subscriber of an outage overrules only a deletion, which loses no message. One whose queue is known to await another definition is refused in an outage.

**Cost.** A broker that is cut off cannot order its subscriber and a change elsewhere. It takes a declaration for the later of the two. A deletion [goes by the clocks](a-returning-broker-undoes-a-later-deletion.md).

**Test.** `SharedQueuesTest.aSubscriberOfAnOutageUndoesNoLaterDeclaration`.
