# Many transactions of 300 reads collapsed

- **Found by:** an independent test of load.
- **How it showed:** From 1,000 threads, `transact` with 300 reads and no conflict committed 15 to 57 times a second. With 250 reads it was 600.
- **Cause:** Past 256 steps an attempt takes locks, and the client's window counts only trips without locks. So too many begin, and those that the lock manager has no room for run again from the start.
- **Fix:** Such an attempt waits for one of the client's `LongTurns` before its first lock, and the wait fills the window. The number of turns falls with each refusal, and creeps up again. A transaction that was refused after it had grown long under locks waits for a turn in its next attempt.
- **Test:** `LongTransactionsTest`. On processes, on eight busy cores, 1,000 threads then committed 102 times a second, and 100 threads 288 times.
- **Cost:** At first only 48 long transactions of a client hold locks at a time.
- **Not solved, or tried in vain:** That one run is short of the aim of half the rate of 100 threads. Why is not known, and it was not repeated on an idle machine. No test shows what is left, since the simulator's work takes no time.
