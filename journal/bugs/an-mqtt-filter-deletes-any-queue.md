# A confined MQTT user deleted other users' queues

**Found by** an independent test of Artemis.

**How it showed.** A user subscribed to `bob/a::orders/us` and unsubscribed. The queue `orders.us` was gone with its messages.

**Cause.** At a subscription's end Artemis looks its queue up by the whole filter, which it reads as `ADDRESS::QUEUE`. Most such deletions name no session, so no check could tell them apart.

**Fix.** Artemis gets only the part of a filter before the colons, which is all that it subscribes to anyway. The filters of stored sessions are cut at the broker's start.

**Cost.** Two filters with the same first part are one subscription.

**Test.** `ProtocolRulesTest.theEndOfAFilterWithTwoColonsDeletesNoOtherQueue`.
