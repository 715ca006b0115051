# A new subscription got what had entered a bridge since the deletion

**Found by** a review of [the fix for a deleted subscription's backlog](a-deleted-subscription-feeds-its-successor.md).

**How it showed.** A clustered broker was dead, or its peer's bridge far behind, while a durable subscription was deleted and made again. The new one got what was published between the two.

**Cause.** The peers still route to that broker's copy, and keep those messages in their bridges. They reached the copy after its broker had heard of the successor.

**Fix.** A sender that knows of the deletion, and of no successor, marks the message. The receiver puts it in `$twinlog-deleted.NAME`, unless its queue is no copy, has had a consumer all along, or got a subscriber in an outage.

**Cost.** A property on those messages, which the sender's own consumers may see outside JMS, and a write to the journal for each successor.

**What it leaves.** [Messages that were in the bridge already](a-bridge-keeps-a-deleted-backlog.md) had a fix of their own.

**Tests.** In `ClusteredQueuesTest`: `aNewSubscriptionGetsNothingThatEnteredABridgeAfterTheDeletion` and `aConsumerThatStaysOnADeletedCopyGetsWhatItsPeersSend`.
