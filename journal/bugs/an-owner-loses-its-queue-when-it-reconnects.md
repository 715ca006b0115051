# The owner of an exclusive queue lost its consumer when it reconnected

**Found by** an independent test of Artemis.

**How it showed.** After a broken link that the broker had yet to notice, a CORE client's `receive` neither returned nor threw.

**Cause.** Its own dead connection still owned the queue. The client makes its consumers again only once, and asks for no answer.

**Fix.** Such a consumer is made, and gets messages once its connection owns the queue. Handing the queue over at once failed: the client renames its sessions, so nothing ties the two connections together.

**Cost.** It waits until Artemis gives the old connection up, by default a minute.

**Test.** `SharedQueuesTest.anOwnerThatReconnectsKeepsItsQueue`.
