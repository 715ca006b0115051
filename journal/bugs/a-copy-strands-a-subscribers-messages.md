# In an Artemis cluster, a shared queue's copy strands messages

**Open.** Found by an independent test of Artemis.

**How it shows.** A durable subscriber is away while messages are published on another broker. It gets none when it returns.

**Cause.** Artemis prefers a local queue to a remote one if neither has a consumer, and by default moves nothing later.

**Tried.** A copy with no consumer can start Artemis's redistribution when it hears of a remote one. The two brokers of that fix's test never formed a cluster, so neither the fix nor a test is in.
