# An ended session's queue survived on Redis

**Found by** an independent test of the fixes to Aedes.

**How it showed.** The old connection was still acknowledging while another broker admitted a clean start. The next session got 1,001 of the ended one's messages.

**Cause.** The queue was deleted only if its first message had not changed, and the stamp was deleted either way.

**Fix.** One write deletes the subscriptions, the stamp and the queue, if the stamp is the one that was judged. A Redis cluster keeps those on different servers. There the queue's deletion needs a token that was put beside it before the stamp was checked, and that any other deletion takes away.

**Cost.** None on one Redis. A cluster takes two more round trips for a discard.

**Test.** "a discard deletes the queue, though its first message is acknowledged at any step" in `adapters/test/redis.test.js`.
