# A backup refused the owner of an exclusive queue

**Found by** an independent test of Artemis.

**How it showed.** After a failover, the owner's `receive` neither returned nor threw.

**Cause.** The dead primary's lease still held the queue, and Artemis's client makes its consumers again only once.

**Fix.** A broker takes over an ownership under its own name that none of its connections has.

**Cost.** None.

**Test.** `SharedQueuesTest.aBackupDoesNotWaitForTheOwnersOfItsPrimary`.
