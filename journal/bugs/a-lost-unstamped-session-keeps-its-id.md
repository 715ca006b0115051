# A lost session that had no stamp keeps its ID from other users

**Open.** Found by an independent test of the upgrade from 0.6.0.

**How it shows.** A device stores a session through an adapter of 0.6 and a new agent. Aedes restarts, and its memory store is empty. Other users still get CONNACK 2 for that ID. By the code, a clean start by its own user frees it.

**Cause.** `admit` records the user but no stamp, and `SessionAudit.forgetEnded` asks only about sessions that are marked or stamped.

**Tried.** Nothing was built. Asking about every row with a user is not safe as it stands: the Aedes adapter, asked about a session with no subscription, erases its unreleased messages of QoS 2. Recording no user would let a stranger end the session.

**Test.** "and an unstamped session that is gone no longer keeps other users out" in `adapters/test/stored-sessions.test.js`, which is expected to fail.
