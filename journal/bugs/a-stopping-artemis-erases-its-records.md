# A planned stop of Artemis erased the records of its sessions

**Fixed.** Found by an independent test of Artemis with a journal.

**How it showed.** A broker was stopped during its check of the records. Another user then took those IDs on a second broker, and a clean start there did not end the old session.

**Cause.** Artemis forgets its sessions early in a stop, and makes an empty list for whoever asks. The plugin ends only after the stop. `EndedSessions` allowed for that, but the audit and the admission did not.

**Fix.** Every look at the sessions whose answer reaches Twinlog goes through `StoredSession.whileRunning`, which fails once the stop has begun. The same rule covers the time before a broker is active: a passive backup checks logins, but answers no question under its primary's name.

**Cost.** None.

**Test.** `StopsAndReturnsTest.anAuditThatMeetsAStopErasesNoRecord` and `aBrokerThatIsNotActiveAnswersNobody`.
