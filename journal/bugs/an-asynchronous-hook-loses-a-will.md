# An asynchronous hook lost a will in an outage

**Found by** an independent test of the fixes to Aedes.

**How it showed.** A program had an asynchronous `authorizePublish`. A device vanished while the agent was down, and its will was never published.

**Cause.** Aedes had cleared the client's will by the time that hook answered. The adapter then took it for a dead broker's, which waits for the agent and a later sweep.

**Fix.** The adapter tells the two apart before the program's hook runs.

**Cost.** None.

**Test.** "a will behind an asynchronous hook …" in `adapters/test/aedes-on-redis.test.js`.
