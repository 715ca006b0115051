# A new subscription got its predecessor's messages from a bridge

**Found by** a review of [the fix for later messages](a-bridge-feeds-a-subscriptions-successor.md).

**How it showed.** Messages for a durable subscription waited in a bridge, as for a dead broker, while it was deleted and made again. The new one got them. None was lost.

**Cause.** They were routed before their broker had read of the deletion, and so had no mark.

**Fix.** In an Artemis cluster, a message names the `Generation` of each shared subscription for which it is routed: a hash of the name and of Twinlog's cluster ID, and the name's count of deletions.
A copy that has begun empty for a successor turns earlier generations away to `$twinlog-deleted.NAME`. The mark stays on the message, for two reasons. A broker that starts can get the message before it has read of the successor,
and a copy can pass it on to a bridge with no word to plugins. A restore may lower a count, but it gives the cluster a new ID, so the old counts match nothing.

**Options that lost.** Marking as the bridge forwards would cost the sender's own consumers nothing, but Artemis copies the message before it calls `beforeDeliverBridge`.
The mark of 0.7.0 could not carry the generation, since a plugin of 0.7.0 would take it for a deletion.

**Cost.** 16 bytes in a property for each such subscription, which consumers may see outside JMS. Each new consumer of a shared subscription makes every broker read its row.

**What it leaves.** [A message that is routed during that read](a-message-routed-in-doubt-has-no-generation.md).

**Tests.** In `ClusteredQueuesTest`: `aNewSubscriptionGetsNothingThatWasInABridgeAtTheDeletion`, `norWhatACopyHadPassedOnToThatBridge`, `aBrokerThatWasDownGivesASuccessorOnlyItsOwnMessages` and `aSuccessorGetsWhatWaitedInABridgeForIt`.
