# A client that was away for 2 s lost its outcomes when others filled the room

**Found by** seed 8181009498. The guarantees then gained this case, and the simulator's model an excuse for it. Both are gone.

**How it showed.** A client with no connection for a few seconds got `unknown_outcome` for a commit, where the promise had been two minutes.

**Cause.** Once unconfirmed results took half of their room, or there were 15,000 sessions, `SessionKeeper` dropped the clients that had no connection.

**Fix.** No record is dropped before its two minutes, and new work is refused instead. So that dead clients do not stop small writes, each client may also hold 1/32 of what is left of twice the room.

**Test.** `ExactlyOnceTest.aCommitIsReportedAfterAShortAbsenceThoughOthersFillTheRoomForRecords` and `BudgetTest.smallWritesKeepTheirPaceThoughDeadClientsHaveOverdrawnTheRoomForResults`. Another test there demanded that dead clients' records make way within 4 s, which is the bug itself, since a dead client looks like one that is cut off. It is now `theRecordsOfDeadClientsHoldUpOnlyLargeResultsAndOnlyUntilTheirSessionsEnd`.

**Cost.** After clients have died with about 16 MiB of results unconfirmed, writes with results of a MiB get `overloaded` for up to two minutes. If 30,000 clients die within two minutes, new ones wait as long.
