# Calls hung for ever after an embedded node ended

**Found by** an independent test of the clients.

**How it showed.** Transactions that were pausing before another attempt never ended.

**Cause.** Netty cancels a thread's timers when it stops.

**Fix.** `LoopDriver` runs a timer's task when it is cancelled. The task then finds the client closed.

**Test.** `LoopDriverTest.aTimerThatTheThreadsEndCancelsStillRuns`.

**Cost.** Nothing.
