# A restarted Artemis destroyed a queue with a paged backlog

**Found by** an independent test of Artemis.

**How it showed.** A broker was killed while one of its queues waited to be replaced or deleted. After its start, none of the 280,000 committed messages was left.

**Cause.** The plugin took a count of zero for an empty queue. Artemis counts its pages again after a start, and gives zero meanwhile.

**Fix.** A durable queue that fits a new definition becomes the shared one in place. `QueueTraffic` lets no other be destroyed while its address is paging.

**Cost.** An empty copy stays for as long as another queue keeps its address paging. The plugin reads one more private field of Artemis.

**Test.** `SharedQueuesTest.pagedMessagesStayAlthoughTheirCountIsZero` and `anUpdateAndAnAdoptionOutlastARestart`.
