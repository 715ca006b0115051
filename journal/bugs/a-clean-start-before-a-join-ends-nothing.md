# A clean start does not end a session on a broker that has yet to join

**Found by** a review of the known limits.

**How it shows.** A device has a session on a broker without Twinlog, and makes a clean start on one with it. Once the first has joined and the operator has assigned the session, the device resumes it.

**Why it is open.** Nobody records a clean start that ends no known session. See [the arguments](../no-fix-arguments-agent.md).

**Test.** "is ended by a clean start from before its broker joined" in `older-sessions.test.js`, which is expected to fail.
