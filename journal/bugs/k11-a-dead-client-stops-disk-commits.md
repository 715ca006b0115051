# One dead client stopped everybody's disk writes for four minutes

**Found by** an independent test of the clients.

**How it showed.** A client with 64 disk transactions in flight, each of which read 1 MB, was killed. Then another caller's put over a row of 2 KB got `overloaded`, for 218 s. With a failover every 100 s it lasted until the test gave up, at 416 s. After results of 15 MB, even quiet puts were refused.

**Cause.** The room for unconfirmed results of disk commits had one total and no shares, and did not count commits on their way. A dead client's outcomes waited two minutes for its session to end, and then two more, which each new lock manager began anew.

**Fix.** `OutcomeRoom` counts each client's results from their last run, and shares the room by the rule for memory commits. `Orphans` lets an outcome go when its client's session has ended in silence. If the session was gone before the lock manager began, as after a reset, the two minutes add up across failovers in notes.

**Test.** `DeadClientsTest`. On three processes, nothing was refused after five such deaths, with results of 1 MB or of 15 MB.

**Cost.** One live client can have 8 MiB of larger results unconfirmed, where it had 16. Results of a MiB can still be [held up](k11-records-are-dropped-early.md) until a dead client's session ends. The first failover after its death starts that session's two minutes again, as it always has.
