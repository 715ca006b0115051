# A late discard reaches the next session in a shared store that runs no scripts

**Open.** Found by a review of [the fix for Redis](a-held-up-discard-reaches-the-next-session.md).

**How it shows.** As it did there, on MongoDB, on a Redis that forbids `EVAL`, or in a program that has `ioredis` inside its bundle.

**Why it is open.** The adapter then has only the calls of Aedes's store, none of which has a condition. A write that has left its process cannot be called back, and the next broker cannot tell a paused process from a dead one. It could only keep the device out for ever.

**Test.** "… that is held up at any step spares the next session" in `adapters/test/redis.test.js`, which is expected to fail where Redis forbids scripts.
