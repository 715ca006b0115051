# On Aedes, a will was judged before the program's `preConnect` had changed it

**Found by** an independent test of Aedes, in the code.

**How it showed.** A hook moved a will to an allowed topic, and the client still got CONNACK 5.

**Cause.** The adapter copied the topic as the CONNECT came.

**Fix.** It reads the topic when the admission begins. That costs nothing.

**Test.** "a will is judged as …" in `adapters/test/early-packets.test.js`.
