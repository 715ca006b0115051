# An `onlyWhile` condition that threw stopped the whole client

**Found by** an independent test of the clients.

**How it showed.** All later writes of the client hung. On an embedded client a watch also skipped changes.

**Cause.** The exception left the call at the head of the queue. It also unwound `SessionLink.deliverAll`, which dropped the rest of its batch of replies.

**Fix.** A condition that throws is reported and counts as false. Every other place that runs an application's code catches all that it can throw. A link whose reply cannot be taken ends, as a socket does, so the client asks again.

**Test.** `CallersMistakesTest.aConditionThatThrowsCountsAsFalse`.

**Cost.** Nothing.
