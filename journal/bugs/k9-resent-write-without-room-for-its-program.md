# A resent write was unknown when the new lock manager had no room for its program

**Found by** an independent test of the clients.

**How it showed.** Readers had filled the pool of prepared programs. After a failover, prepared writes with a minute to spare got `unknown_outcome`.

**Cause.** The program was checked before the call's record was looked up, and any refusal of a call that may have run must say unknown.

**Fix.** Such a call is looked up without its program. If it never ran, it gets `overloaded`, and the client sends it whole.

**Test.** `BudgetTest.aResentWriteLearnsItsOutcomeThoughTheNextLockManagerHasNoRoomForItsProgram`.

**Later.** After a reset such a call was [told `erased`](resent-writes-are-refused-before-their-look-up.md) even if it wrote to disk.
