# A late write reached the next session in a shared store that has no conditional writes

Found by a review of [the fix for Redis](a-held-up-discard-reaches-the-next-session.md).

**How it showed.** As it did there: on MongoDB, in a program that has `ioredis` inside its bundle, and where Redis forbids `EVAL` and either is a cluster or forbids `WATCH` too.

**Cause.** The adapter then has no write with a condition, so it reads the stamp and then writes. A write that has left its process cannot be called back, and the next broker cannot tell a paused process from a dead one.

**Fix.** Where Redis only forbids scripts, the adapter uses `WATCH` and `MULTI`, on one more connection. Any other such store belongs to one broker. Each broker already noted its name in its store, so one that finds another's name refuses to serve, and says why. The option `formerBrokers` names those that have left for good.

That removed `dropStrayMessages`, which sorted each queue of a shared MongoDB by its session's filters, and so also dropped messages that a plain Aedes would have kept. With one broker, a discard only has to wait for the messages that this broker is queueing just then.

| option | why not |
| --- | --- |
| Refuse every store without conditions | One broker's writes to a session take turns, so its memory, Level or MongoDB is safe |
| Refuse the stores that broadcast their changes | MongoDB's does so for one broker too, and a store that is queried for each message need not |
| Keep a device out until the paused broker answers | A dead broker never does |

**Cost.** Several Aedes can no longer share a MongoDB. A broker that changes its name needs `formerBrokers`.

**Test.** "a second broker is refused" in `adapters/test/redis.test.js`, "… takes a second broker only once the first has left" in `adapters/test/stored-sessions.test.js`, and "a discard also clears a message that was still on its way …" in `adapters/test/session-writes.test.js`.
