# Another user got a device's session, or ended it

**Found by** an independent test of the brokers.

**How it showed.** After an agent's pause, another user's clients displaced connected devices on the same Aedes, and resumed their sessions. While an Artemis was paused, a stranger's clean start ended a connected device's session. And any user could resume or wipe the session of a device that was away.

**Cause.** The adapter closed whoever had the ID once Twinlog had found it free. A stored session had no user.

**Fix.** The adapter refuses a client that is not entitled to an ID which another user has on that broker. The row of `mqtt_sessions` names the sessions' user, and an admission of another is aborted unless its patterns match the ID. The stamp names the user too, for a row that a restore or an older broker has left without one.
The audit of an Aedes also forgets stamped sessions that are gone, so that they keep nobody out.

**Cost.** A device that moves to a new user needs a pattern on that user, or a clean start as the old one. A session of 0.6 gets its user at its next connection, which waits for one disk commit. So does a clean start that ends a session on its own broker.

**Test.** "a stored session is its user's…", "a session stays its user's…" and "another user displaces no device whose row is missing" in `adapters/test/scenarios.test.js`.
