# Aedes published the messages of a CONNECT that it had refused

**Found by** an independent test of Aedes.

**How it showed.** A device got CONNACK 3 while the agent was paused, and retained a newer value elsewhere. When the agent woke, the old value replaced it.

**Cause.** Aedes closes a client that it refuses. The adapter took it for one that had left by itself.

**Fix.** A refusal of a client that is still there drops what it has sent.

**Cost.** None.

**Test.** "the messages of a client that was refused …" in `adapters/test/early-packets.test.js`.
