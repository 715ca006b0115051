# A discard that was held up on its way to Redis reached the next session

**Found by** a review of [the fix of late discards](a-discard-spoils-other-sessions-on-redis.md).

**How it showed.** An Aedes had checked a stale session's stamp, and was paused or cut off before its next write arrived. The device began a session on another Aedes of that store, with the same filters. The write then removed those subscriptions, or the new queue.
Aedes's own clean start had the same gap, and so had a new stamp. A late broadcast of the removal also stopped every broker from queueing messages for the new session.

**Cause.** Aedes's stores have no conditional write.

**Fix.** `RedisSessions` writes by scripts that check the stamp inside Redis. The store keeps its connection private, so the adapter watches which one a read goes to. `SubscriptionNews` takes the next session's topics out of a late broadcast.
The adapter used to know that store by the name of its class, which a subclass or a minifier changes. Where it finds no connection, it now tries what the store does with a queue.
[Other stores](a-store-without-scripts-takes-a-late-discard.md) cannot be shared.

**Cost.** Up to six round trips for a discard, where there were five. Each broker on Redis keeps the filters of the sessions that began while it ran a second time.

**Test.** "… that is held up at any step spares the next session" in `adapters/test/redis.test.js`, whose store has another name.
