# An old backlog gave a device a message of QoS 2 twice

**Fixed** before any release had it.

**How it showed.** Artemis sent a device a message of QoS 2, and the device moved before its PUBREC arrived. When it returned and subscribed again, it got the message as a new one.

**Cause.** The backlog outlives the session, but the number by which the device knows a repeat does not.

**Fix.** A message that still has such a number is set aside with those from after the move. Nothing can say whether the device got it, and QoS 2 allows no second copy.

**Cost.** One that never reached the device is in `$twinlog-undelivered` too.

**Limit.** Artemis gives an unacknowledged message to another member of a group, or redistributes it, as it does without the plugin.

**Test.** `RetiredQueuesTest.aMessageThatTheDeviceMayHaveGotComesAgainOnlyAtQos1`.
