# A subscriber from an outage undid a later deletion

**Found by** a review.

**How it showed.** A subscriber came while its broker was cut off from Twinlog. The subscription was then deleted on another broker, and came back when the first one did.

**Cause.** The broker could not order the two, and [took the deletion for the earlier](an-old-deletion-ends-a-new-subscription.md).

**Fix.** The broker notes when the subscriber came. The deletion stands if two clocks say that it was later: the deleter's, which is in the row, and the cluster's steady one, by which the row expires.
Either alone could end a live subscription. The first may be wrong, and the second stands still while every machine is down.

**Cost.** A column. If the two disagree, the subscription stays, which loses no message.

**Test.** `SharedQueuesTest.aSubscriberOfAnOutageUndoesNoLaterDeletion`.
