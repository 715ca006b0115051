# A held retained message overwrote a newer one

**Found by** an independent test of the fixes to Aedes.

**How it showed.** A device sent a retained message behind its CONNECT while the agent was paused. It left, and set a newer value on another broker. The old one replaced that when the agent woke.

**Cause.** Such a message is published only once its CONNECT has been judged.

**Fix.** A retained message is stored with the time when it came, and brokers tell each other when they clear a topic. A held message whose topic has been set or cleared since is published, but not retained.

**Cost.** A read for a departed client that leaves retained messages, and a broadcast for each clearing. A broker remembers up to 100,000 of those.

**Test.** "a departed client's retained message …" in `adapters/test/aedes-on-redis.test.js`.
