# A confined user took the name of a queue that Artemis had deleted while it was idle

**Found by** a review of [an earlier fix](a-confined-user-replaces-anothers-queue.md).

**How it showed.** Bob declared a queue on his own address, with the name of Ada's auto-created queue on another broker. That broker kept hers, but made his once Artemis had deleted it. Her next send was acknowledged and lost.

**Cause.** Only a queue that existed was defended. And Artemis drops a message whose queue it cannot make because another address has the name.

**Fix.** The broker notes the defended queue in its journal, and goes on checking the declarer against it. A name that was free goes to its first declarer, as in Artemis alone, but a send that finds no queue for that reason is refused.

**Cost.** One record in the journal.

**Tests.** In `SharedQueuesTest`: `aQueueThatArtemisDeletesWhileItIsIdleKeepsItsName` and `aSendIsRefusedIfAnotherAddressHasTheNameOfItsQueue`.
