# On Artemis, `#` brought a CORE consumer the topics that begin with `$`

**How it showed.** A user that was allowed `#` made a queue on that address, and received a message to `$stats/load`, for which it had no permission.

**Cause.** In MQTT and in the permissions, a wildcard does not match such a first level. In Artemis it does, and only the queues of MQTT subscriptions get a filter against that.

**Fix.** A message whose address begins with `$` is checked against the consumer's rights as it is delivered. Adding a filter to the queue was rejected, since JMS deletes a durable subscription whose filter is not the one that it asked for.

**Cost.** One look at a character for each delivery. A message that is held back stays in its queue, so such a queue wants a filter of its own.

**Test.** `FleetRulesTest.aWildcardBringsNoConsumerATopicThatBeginsWithADollar`.
