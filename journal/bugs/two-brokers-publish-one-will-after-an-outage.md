# Two Aedes published a dead one's will after an outage

**Found by** an independent test of the fixes to Aedes, by reading.

**How it showed.** Two brokers swept up a dead one's will while their agents could not answer. Both published it afterwards.

**Cause.** Aedes relies on its brokers sweeping at different times, and [the wait for a verdict](a-dead-aedes-leaves-unchecked-wills.md) brought them together.

**Fix.** A broker pauses for a random part of the time that it has waited, and tells the others once it has published a will.

**Cost.** That pause, and a broadcast for each such will.

**Test.** "a dead broker's will is published once …" in `adapters/test/aedes-on-redis.test.js`.
