# On Artemis, a user could take the queue name of a device's subscription

**How it showed.** A CORE user that was confined to `squatter/#` made the queue `pump.orders.new` on its own address. The device `pump` would then get that queue when it subscribed to `orders/new`: a SUBACK, none of its orders, and whatever the other user sent.

**Cause.** Artemis finds a subscription's queue by the name `CLIENT.FILTER`, and does not look at its address. The plugin judged only addresses.

**Fix.** A subscription whose queue is on another address is refused, unless that queue is in `broker.xml`. And to make or delete a queue, a user needs a permission for the name itself, or the one to subscribe to the filter in it.

Deleting the other queue was rejected: the device `orders` could then delete `orders.eu` by subscribing to `eu`. Reserving every name with a dot would stop durable subscriptions of JMS, which are `CLIENT.WORD`.

**Cost.** A confined user cannot give a queue a name of three levels that lies outside its topics.

**What stays.** The names are shared, so a user that may make queues can still block a subscription to a topic of one level, and any subscription if it has only denials. The device is told.
A shared subscription is not told if the other queue is anycast, since the check cannot tell it from a subscription to that anycast address.

**Tests.** `FleetRulesTest.noUserTakesTheQueueNameOfASubscriptionThatItMayNotMake` and `aSubscriptionWhoseNameAnotherQueueHasGetsOneOfItsOwn`.
