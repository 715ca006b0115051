# In an Artemis cluster, a shared queue's copy stranded messages

**Found by** an independent test of Artemis.

**How it showed.** A durable subscriber was away while messages were published on another broker. It got none when it returned.

**Cause.** Artemis prefers a local queue to a remote one if neither has a consumer, and by default moves nothing later.

**Fix.** A copy with no consumer starts Artemis's redistribution when it hears of a remote one. A non-destructive copy does not: an independent test saw its messages multiply at each restart.

**Cost.** Shared queues are redistributed even without `redistribution-delay`.

**Test.** `SharedQueuesTest.inAnArtemisClusterACopyPassesItsMessagesToTheSubscriber` and `butNotIfItWouldKeepThemToo`.
