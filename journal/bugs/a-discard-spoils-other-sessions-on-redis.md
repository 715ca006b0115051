# Discarding a session on Redis spoils other devices' messages, and the ID's next session

**Found by** an independent test of Aedes.

**How it showed.** Two offline devices had the same 20 messages of QoS 2 queued. One returned after a clean start elsewhere. The other then got all of its messages under one packet identifier, and so lost most.
When two brokers discarded one session together, another device got 16 of 900 messages. A broker that was paused in a discard woke and wiped the device's next session.

**Cause.** The stamp kept Redis's queue alive, so the adapter numbered and cleared each message. That store has one copy and one count for all subscribers. The loop was long, never looked again whose session it had, and ended by removing every subscription.

**Fix.** On Redis, one call removes the subscriptions and the stamp by name, and the store deletes the queue. If a broker stops between the two, the next admission deletes it. On every store, each step first checks that the client is still there and that the stamp is the one which was judged.
[A write that is held up after that check](a-held-up-discard-reaches-the-next-session.md) needed a second fix.

**Cost.** As after Aedes's own clean start, Redis keeps the discarded messages' bodies until their `packetTTL`. Other stores take one more read for each message.

**Test.** The first three cases of `adapters/test/redis.test.js`, with a real Redis.
