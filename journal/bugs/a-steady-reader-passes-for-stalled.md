# A steady HTTP reader was cut off as stalled

- **Found by** an independent test of HTTP. 0.6.0 has the bug too.
- **How it showed.** A watcher that read 2 MiB a second was cut off inside a transaction of 21 MB on every node, and so never got past it. The answer of 12 MB to a write was cut off too.
- **Cause.** Such an answer alone makes memory short, though nobody else may want it. Its socket then had to take 128 KiB in each half second. The kernel held 4 MB, and took more only once a third of that had gone.
- **Fix.** The pool counts the callers that find no room, and a reader is closed only just after one has. So a reader that holds up nobody may be as slow as it likes.
  For one that does, the kernel now holds only 128 KiB unsent, and up to 512 KiB of earlier reading counts for later. The first 512 KiB earn nothing, since buffers alone can take them.
- **An earlier try** had only the second half. `HttpLimitsTest.watchersThatStopReadingHoldUpNobody` then failed in one run of two on crowded cores, and that was not traced.
- **The first fix failed other callers.** A reader that had stopped inside an answer of 15 MB stayed until somebody was refused. So a read of 4 MB got `overloaded` three seconds later, which 0.7.0 answered.
  Each look now lists the readers that it spares. A read that finds no room closes them, drops its results and runs again 100 ms later. Keeping the results meanwhile was not built, since nothing would count them.
- **Cost.** The first read that finds the pool full of stalled readers runs twice, and the first write or watch waits up to half a second for them to go. A watcher that stops after reading much keeps its room for 2 s longer.
- **Tests.** `HttpLimitsTest.aSlowWatcherThatHoldsUpNobodyGetsPastALargeTransaction` and `theFirstReadThatNeedsTheRoomOfAStalledReaderGetsIt`, and `StalledConnectionsTest`.
