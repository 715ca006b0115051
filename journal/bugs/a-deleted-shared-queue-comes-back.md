# A deleted shared queue came back, and an update was undone

**Found by** an independent test of Artemis.

**How it showed.** A broker that had started while Twinlog was down acknowledged a deletion, and made the queue again later. An update of a queue's filter lasted only until the next start.
A review found that a queue also came back if its address was removed by force.

**Cause.** A broker knew which queues were shared only from its first listing, and could not tell its own update from a definition that it had missed. Artemis calls no hook for the queues of a removed address.

**Fix.** The broker keeps in its own journal which definition each queue stands for. Before it deletes any other declared queue on a shared address, it asks Twinlog. The removal of an address records the deletion of its queues.

**Cost.** In an outage, a declared queue from before the setting `queues` cannot be deleted either.

**Test.** In `SharedQueuesTest`: `aBrokerThatStartedInAnOutageAcknowledgesNoDeletion`, `aQueueThatEndsWithItsAddressEndsEverywhere` and `anUpdateAndAnAdoptionOutlastARestart`.
