# A discard that is held up on its way to a shared store reaches the next session

**Open.** Found by a review of [the fix of late discards](a-discard-spoils-other-sessions-on-redis.md).

**How it shows.** An Aedes has checked a stale session's stamp, and is paused or cut off before its next write arrives. The device begins a session on another Aedes of that store, with the same filters. The write then removes those subscriptions. By the source of the store for Redis, a pause one round trip later deletes the new queue.

**Cause.** Aedes's stores have no conditional write, and the one for Redis keeps its connection private. Aedes's own clean start has the same gap.

**Tried.** Checking the stamp before each step, and removing by name, cut the gap on Redis from five round trips a message to three in all. To close it, the adapter needs a script inside Redis, and so a connection of its own.

**Test.** "a removal that is held up on its way spares the next session" in `adapters/test/redis.test.js`, which is expected to fail.
