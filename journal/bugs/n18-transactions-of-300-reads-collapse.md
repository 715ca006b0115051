# Many transactions of 300 reads collapse (open)

- **Found by:** an independent test of load.
- **How it showed:** From 1,000 threads, `transact` with 300 reads and no conflict committed 15 to 57 times a second. With 250 reads it was 600.
- **Cause:** Past 256 steps an attempt takes locks, and the client's window counts only trips without locks. So too many begin, and those that the lock manager has no room for run again from the start.
- **Fix:** None has been tried.
- **Test:** `LongTransactionsTest`, which is expected to fail.
