# On Artemis, a user's queue could still block a device's subscription

**Found by** a review.

**How it showed.** A confined user made the queue `pump.alarms` on its own address, and the device `pump` was refused the topic `alarms`. A shared subscription was given such a queue, if it was anycast.

**Cause.** Artemis gives that one name to the device's subscription, and to the JMS subscription `alarms` of the client `pump`.

**Fix.** If the name is taken, Artemis gets the filter as a shared subscription of a reserved group, whose queue nobody else may make or use.

**Cost.** A few look-ups for each SUBSCRIBE. Names that begin with `$twinlog-for-` are refused. [Each broker decides by itself](a-queues-name-is-guarded-on-one-broker.md).

**Test.** `FleetRulesTest.aSubscriptionWhoseNameAnotherQueueHasGetsOneOfItsOwn` and `ProtocolRulesTest.nobodyTakesANameThatIsReservedForASubscription`.
