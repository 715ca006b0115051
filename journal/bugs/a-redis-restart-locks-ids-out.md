# A restart of Redis locks client IDs out of an Aedes

**Found by** an independent test of Aedes.

**How it showed.** Redis restarted ten times while devices began sessions. Afterwards, 20 of 3,000 IDs got CONNACK 3 at every try.

**Cause.** The store answers a change of subscriptions when its own broadcast comes back, and a restart loses that. The adapter waited for the stamp's write for ever, and the ID's later admissions waited behind it.

**Fix.** After a second with no answer, the adapter reads the store, and goes on once it sees the write. A mere time limit would let a late write reach the next session.

**Cost.** A timer for each such write.

**Test.** "writes end though their broadcasts are lost" in `adapters/test/redis.test.js`.
