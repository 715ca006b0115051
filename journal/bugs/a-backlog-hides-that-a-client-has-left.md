# On Aedes, a backlog hid that a client had left

**Found by** an independent test of Aedes.

**How it showed.** A client sent a clean start and 40 KB of messages, and closed, while the agent was paused. It then displaced the ID's owner and ended its session, and 23 of its 40 messages were lost.

**Cause.** Node stops reading a paused socket at 16 KiB, and so did not see the close.

**Fix.** The socket may buffer 16 MiB during its admission. That is more than Linux's default buffers let a client send without waiting.

**Cost.** A client that waits for its CONNACK can hold that much memory.

**Test.** "a client that has left a long backlog …" in `adapters/test/early-packets.test.js`.
