# A new durable subscription got a deleted one's backlog

**Found by** an independent test of the fixes to shared queues.

**How it showed.** In an Artemis cluster, a subscription was deleted and made again on one broker. It got messages from before the deletion, and from the time between.

**Cause.** Another broker kept its copy while that held a message, took it for the new queue, and [passed its messages on](a-copy-strands-a-subscribers-messages.md).

**Fix.** A row of `mqtt_queues` counts its deletions, so even a broker that was down can tell a successor. `OldBacklogs` then moves the copy's earlier messages to `$twinlog-deleted.NAME`, and destroys none.
A copy with no consumer is paused from its broker's start, or from the end of a peer's queue, until its row has been read.

| other option | why not |
| --- | --- |
| Disable the deleted copy | Artemis still chooses it, and drops the successor's messages |
| Pass on only the later messages | Artemis's own redistributor takes no filter |
| A random mark for each declaration | After a restore, every copy would seem to have a successor |

**Cost.** A column, a write to the journal for each copy, and a queue for the operator to delete. A paused copy passes nothing on during an outage. A broker of 0.6.0 erases the count.

**Tests.** In `ClusteredQueuesTest`: `aNewSubscriptionGetsNothingOfADeletedOne` and `aRestartLeavesTheBacklogOfASubscriptionThatWasOnceDeleted`.
