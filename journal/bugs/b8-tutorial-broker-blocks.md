# One deaf device stopped the tutorial broker's evictions

An independent test with real brokers found it. Later IDs stayed live twice.

**Cause.** Its listener wrote a goodbye, which blocked, and a registry calls its listeners one at a time. That order is a documented promise, so it stays.

**Fix.** The goodbye is written on a thread of its own, and the socket is closed after a second at most.

**Test.** `JavaSnippetsTest.aDeviceThatStopsReadingDelaysNoOthersGoodbye`.
