# On Redis, the rest of a long backlog went to a device that had no such subscription

**Found by** an independent test of Aedes and the agent.

**How it showed.** Of 1,200 waiting messages, 1,001 were set aside and 199 were delivered.

**Cause.** That store shows only the first 1,001 messages of a queue.

**Fix.** The adapter lists the queue's keys itself, and has the store read them in 64 parts at once. It removes each from the front, where Redis finds it at once.

**Cost.** A returning device's whole backlog is in the broker's heap.

**Test.** "has all of a long backlog judged" in `moves.test.js`.
