# An Artemis that restarted in its JVM delivered no message of QoS 1

**Found by** a run of `FleetRulesTest`.

**How it showed.** After a stop and a start of one server object, as in a failback, a subscriber got nothing.

**Cause.** The plugin looked at the stored sessions while the broker stopped. That made a new manager of sessions with the old journal, which the next start took for its own.

**Fix.** Each start removes such a manager.

**Cost.** None.

**Test.** `StoredSessionsTest.aRestartKeepsNoManagerOfSessionsWhoseJournalIsClosed`.
