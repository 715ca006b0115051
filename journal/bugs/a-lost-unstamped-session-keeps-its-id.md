# A lost session that had no stamp kept its ID from other users

**Found by** an independent test of the upgrade from 0.6.0.

**How it showed.** A device stored a session through an adapter of 0.6 and a new agent. Aedes restarted with the new adapter, and its memory store was empty. Other users still got CONNACK 2 for that ID.

**Cause.** `admit` records the user but no stamp, and the audit asked only about sessions that were marked or stamped.

**Fix.** An adapter that sends `auditAll` is asked about every session that is listed for its broker. One of 0.6 is not, since it erases the unreleased messages of QoS 2 of each session that it is asked about.
No store of Aedes says whether it has such messages. So the adapter calls an unstamped session gone only if it has seen its store new, or if that store never discards them anyway.

**Cost.** Each audit reads the store once for each of the broker's sessions, as it did for stamped ones.

**Test.** "and an unstamped session that is gone no longer keeps other users out" in `adapters/test/stored-sessions.test.js`.
