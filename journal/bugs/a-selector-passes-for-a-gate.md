# Artemis deleted a subscription whose selector began with FALSE AND

**Fixed**, before any release had it. Found by an independent test of the fix for [scale-downs](a-scale-down-leaves-a-subscription-deaf.md).

**How it showed.** A durable STOMP subscription had the selector `FALSE AND level = 'low' OR level = 'high'`. After a restart its queue was gone, its backlog was set aside, and later messages were lost.

**Cause.** The plugin took every filter with that beginning for that of a retired queue, which a peer had copied in a scale-down. No MQTT session had the queue, so the start ended it.

**Fix.** A retired queue's filter begins with `FALSE AND twinlog_retired IS NULL AND`. The short form of 0.8.0 counts only before the filter that Artemis gives to MQTT's queues. A copy must also have been made by the cluster's user, if Artemis has recorded its maker.

**Cost.** A retired queue of 0.8.0 with an operator's filter [needed a fix of its own](a-scaled-down-filter-of-0-8-stays-shut.md).

**Test.** `StopsAndReturnsTest.aSelectorThatBeginsLikeAGateIsLeftAlone`.
