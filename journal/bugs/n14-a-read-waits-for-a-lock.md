# A memory transaction's read waited for a lock

- **Found by:** an independent test of the tables.
- **How it showed:** Once a program had written a disk row, a call of it that wrote none, and missed the cache, waited for a lock on a row that it only read.
- **Cause:** The call took its place in line before the fetch, on the guess that it would write to disk. From then on it was treated as a locking transaction.
- **Fix:** A run that ends with no disk write gives up the locks that a guess took.
- **Test:** `RunsTest.aCallThatWritesNoDiskRowReadsPastALockWhateverItsProgramDidBefore`
