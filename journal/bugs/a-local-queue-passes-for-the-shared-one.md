# Any queue with its name passed for the shared one

- A queue was deleted and declared again with another filter while a broker was down. That broker kept the old filter, and logged nothing.
- A broker had an auto-created queue when another declared a durable one of that name. The end of the first deleted the declared queue on every broker.

**Cause.** A broker that had a queue of the name took it for the shared queue.

**Fix.** It must be durable and declared, and have the definition's address, routing type, filter and exclusiveness. Otherwise it is replaced once it has no messages and no consumers, and the broker logs that it differs.
A recorded deletion also leaves a later queue alone if that is not durable.

**Cost.** An update of those four lasted only until the broker's next start, which [a later fix](a-deleted-shared-queue-comes-back.md) ended.

**Tests.** `aBrokerThatMissedADeletionTakesTheNextDefinition` and `theEndOfAnAutoCreatedQueueLeavesTheSharedOneOfItsName`, in `FleetRulesTest`.
