# A peer went on taking a queue for shut, and dropped its messages

**Fixed** before any release had it.

**How it showed.** In an Artemis cluster, a device moved away and came back while the link between the two brokers was broken. After the link was mended, the peer acknowledged messages for the device's subscription and sent them nowhere, until it was restarted.
The other way round, a peer that had missed a retirement went on sending to the old queue, and the device got those messages on its return. A broker that was started without the plugin kept a retired queue shut, though it resumed the session.

**Cause.** A retired queue has a filter that matches nothing. When a peer joins again, Artemis sends it all queues with their filters, but `ClusterConnectionImpl.doBindingAdded` ignores the filter of one that it knows.
An orderly stop makes peers forget the queues, which is why the tests with restarts passed.

**Fix.** `QueueGates` sends an update for each queue that it has ever shut, whenever a peer has asked for the queues. The filter is [no longer stored](../moving-sessions-on-artemis.md). At a device's return, all that came after the retirement is set aside.

**Cost.** A record in the journal for each such queue, and a notification at each join. Each send compares its address with that for management.

**Tests.** In `RetiredQueuesTest`: `aPeerThatMissedAQueuesReturnToUseSendsToItAgain`, `oneThatMissedItsRetirementStopsAndWhatItHasSentIsSetAside`, `aDeviceGetsItsBacklogAndTheMessagesOfDistantBrokers` and `aBrokerWithoutThePluginQueuesForTheSessionThatItResumes`.
