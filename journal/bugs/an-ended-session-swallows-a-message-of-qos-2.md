# On Redis, an ended session swallowed the next one's message of QoS 2

**Found by** an independent test of Aedes.

**How it showed.** A device left before its PUBREL, and made a clean start. Its next message with that packet identifier was acknowledged, and reached nobody.

**Cause.** `aedes-persistence-redis` 11.2.2 has no `cleanIncoming`, so the unreleased message stayed.

**Fix.** On such a store each unreleased message carries its session's stamp, and counts only there. One from before this adapter counts only against a message with its topic and payload.

**Cost.** None that was measured.

**Test.** "an unreleased message of QoS 2 counts only in its own session" in `adapters/test/redis.test.js`.
