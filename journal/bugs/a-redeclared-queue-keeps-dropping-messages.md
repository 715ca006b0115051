# A queue that was declared again went on dropping messages

**Found by** an independent test of Artemis.

**How it showed.** Queues with a ring size, a purge or `enabled=false` were deleted and declared again as plain ones. A broker that still had its copies kept 1, 0 and 0 of five acknowledged messages.

**Cause.** A copy passed for the new definition if its address, routing type, filter and exclusiveness fitted.

**Fix.** A copy takes every setting of a definition that is new to it. It waits to be unused only if that would drop messages, or needs another kind of queue.

**Cost.** At its first start after the upgrade, a broker undoes [some](an-upgrade-undoes-a-queues-update.md) of its local updates of shared queues.

**Test.** `SharedQueuesTest.aQueueThatIsDeclaredAgainStopsDroppingMessagesThoughItIsInUse`.
