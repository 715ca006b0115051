# A session that had lost its stamp outlived a clean start

**Found by** an independent test of Aedes.

**How it showed.** Redis restarted empty under a connected device, which then subscribed. After a clean start elsewhere, that session was resumed. On MongoDB the stamp simply expired before the subscriptions.

**Cause.** A stamp was written only at a CONNECT, and a session that lacks it counts as a later one.

**Fix.** Each subscription writes the stamp again, unless the store has another. A marked session with neither a stamp nor a subscription is discarded.

**Cost.** One more call to the store for each subscription of a lasting session.

**Test.** "a stamp that the store has lost comes back with the next subscription, but not into another session" in `adapters/test/redis.test.js`.
