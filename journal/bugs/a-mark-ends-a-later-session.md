# A mark ended a later session, and a restore revived an ended one

**Found by** an independent test of the brokers.

**How it showed.** Two Aedes brokers moved to one Redis. An old mark of the second ended the session that the device had begun on the first, with three acknowledged messages. After a restore, on the other hand, a session that had been ended was resumed.

**Cause.** A mark named a broker and had no time. So a restored one had to be ignored, and any other was obeyed.

**Fix.** The row has the version of the last clean start, and each session a stamp with the version at which it began. A session is stale if its stamp is the earlier. Both name their cluster, since one that is founded anew has lower versions.
Aedes keeps the stamp as a subscription of the session, and Artemis in its journal. A session with no stamp goes by the marks, as does a row that a broker of 0.6 wrote last.
A clean start that is younger than the backup, or older than its broker's first joining, was never in the table, so nothing can know of it.

**Cost.** Four columns in `mqtt_sessions`. A new session costs one more write to its broker's store, which in Artemis is a record of the bindings journal. This was not timed.

**Test.** "after a restore" in `adapters/test/scenarios.test.js`, on both brokers; "but not a later one in a store that the marked broker then joins" in `adapters/test/stored-sessions.test.js`; `BrokerTest.theSessionsOfRelease06KeepTheirMarksAndGetTheirUsers`.
