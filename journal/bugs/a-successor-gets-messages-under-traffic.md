# A new session got messages of an ended subscription

**Found by** an independent test of the fixes to Aedes.

**How it showed.** Two Aedes shared Redis, under 200 messages a second and with no fault. Of 40 new sessions of another user, with no subscription, 29 got messages of the ended ones' topic.

**Cause.** Each broker queues by its own copy of the subscriptions, and takes several round trips to do so. Nothing stopped it once the session had ended.

**Fix.** Redis queues a message only if the subscription that it matched is still stored when the write arrives. In the same way, a connection's SUBSCRIBE and UNSUBSCRIBE need its session's stamp. A review found that those of a displaced connection reached the next session.
Other shared stores have no such write. At first the adapter sorted their queues by each session's filters. They are now [refused](a-store-without-scripts-takes-a-late-discard.md).

**Cost.** Queueing 20,000 messages for each of five sessions took 6.0 s, where Aedes alone took 4.6 s (one run each, on a shared machine). A Redis cluster takes three round trips for each, where it took one. Redis keeps the body of a message that it did not queue until its `packetTTL`.

**Test.** "a message that is held up at any step spares the next session" and its neighbours in `adapters/test/redis.test.js`.
