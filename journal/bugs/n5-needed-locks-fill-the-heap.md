# The locks that runs needed filled the heap

- **Found by:** an independent test of load.
- **How it showed:** Calls of 8 KB that wrote a disk row beside 3,000 scans stopped a node with 12 workers.
- **Cause:** A run listed every lock that it needed, repeats too, and the list was counted only after the run.
- **Fix:** The list is counted as it grows, against the allowance and the limit on locks. Repeats are taken out first.
- **Test:** `HeapTest.aRunStopsAsSoonAsItNeedsTooManyLocksButMayRepeatOne`
