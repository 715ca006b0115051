# A new subscription can get its predecessor's messages from a bridge

**Open.** Found by a review of [the fix for later messages](a-bridge-feeds-a-subscriptions-successor.md).

**How it shows.** Messages for a durable subscription wait in a bridge, as for a dead broker, while it is deleted and made again. The new one gets them. None is lost.

**Cause.** They were routed before their broker had read of the deletion, and so have no mark.

**Why it is open.** Every message between brokers would need each subscription's count of deletions. A restore, or a broker of 0.6.0, lowers that count, and the receiver would then set a live subscription's messages aside. That was not built.

**Test.** `ClusteredQueuesTest.aNewSubscriptionGetsNothingThatWasInABridgeAtTheDeletion`, which is expected to fail.
