# A retired queue with an operator's filter stayed shut after a scale-down from 0.8.0

**Fixed.** Found by a review of [the fix for selectors](a-selector-passes-for-a-gate.md).

**How it showed.** An operator had changed the filter of an MQTT subscription's queue. A broker of 0.8.0 retired that queue, and was scaled down. The device's subscription on the peer then got no new message.

**Cause.** `FALSE AND` before any other filter than Artemis's own may be a user's selector, so the peer left it alone.

**Fix.** The sessions' records show which queues are MQTT's. If a scale-down has made one of those with such a filter, its messages are set aside and it is deleted, at once or at the next start. It cannot be opened, since its pages have the filter too.

**Cost.** Its backlog goes to `$twinlog-undelivered`, and the device's next queue has Artemis's own filter.

**Test.** `StopsAndReturnsTest.aQueueThatTheLastReleaseShutBeforeAFilterOfItsOwnIsSetAside`.
