# A late write reaches the next session in a shared store that has no conditional writes

**Open**, except on a single Redis that allows transactions. Found by a review of [the fix for Redis](a-held-up-discard-reaches-the-next-session.md).

**How it shows.** As it did there: on MongoDB, in a program that has `ioredis` inside its bundle, and where Redis forbids `EVAL` and either is a cluster or forbids `WATCH` too.

**What is fixed.** Where Redis forbids scripts, the adapter uses `WATCH` and `MULTI`, on one more connection.

**Why the rest is open.** The adapter then has no write with a condition. A write that has left its process cannot be called back, and the next broker cannot tell a paused process from a dead one. It could only keep the device out for ever.

**Test.** "… that is held up at any step spares the next session" in `adapters/test/redis.test.js`. It passes where Redis forbids scripts, and is expected to fail where it forbids transactions too.
