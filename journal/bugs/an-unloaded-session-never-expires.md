# A session that Artemis had not loaded kept its client ID for ever

**Fixed**, before any release had it. Found by a review of [the fix for its repeats](an-unloaded-session-doubles-qos-2.md).

**How it showed.** A session with an unreleased message of QoS 2 and no subscription stayed on record after a restart, long past its expiry. No other user could have its ID.

**Cause.** Artemis keeps the numbers of such a session, and loses its expiry interval.

**Fix.** The plugin keeps the interval in the journal once a connection has an open number. It counts from the broker's start, as Artemis's own do.

**Cost.** One write to the journal for each session that expires and publishes with QoS 2. No packet waits for it.

**Test.** `StopsAndReturnsTest.orWhenItsSessionWouldHaveExpired`.
