# Any queue with its name passed for the shared one

- A queue was deleted and declared again with another filter while a broker was down. That broker kept the old filter, and logged nothing.
- A broker had an auto-created queue when another declared a durable one of that name. The end of the first deleted the declared queue on every broker.

**Cause.** A broker that had a queue of the name took it for the shared queue.

**Fix.** It must be durable and declared, and have the definition's address, routing type, filter and exclusiveness. Otherwise it is replaced once it has no messages and no consumers, and the broker logs that it differs.
A recorded deletion also leaves a later queue alone if that is not durable.

**Cost.** A broker cannot tell at its start whether it missed a definition or had an update of its own. So an update of those four lasts only until then.

**Tests.** `aBrokerThatMissedADeletionTakesTheNextDefinition` and `theEndOfAnAutoCreatedQueueLeavesTheSharedOneOfItsName`, in `FleetRulesTest`.
