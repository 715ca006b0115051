# In an Artemis cluster, overlapping connections both died

An independent test with real brokers found it. Two brokers each closed their own.

**Cause.** Artemis closes a connection whenever another broker reports a session with its ID, whichever came first.

**Fix.** The plugin removes that listener. Twinlog's order decides.

**Test.** `ClusteredBrokersTest.ofTwoConnectionsThatOverlapOneStays`.

**Cost.** A broker without the plugin no longer displaces connections at one that has it.
