# The keys that a run missed on disk filled the heap

- **Found by:** an independent test of load.
- **How it showed:** Eight calls of 8 KB, each 10,000 scans of an empty disk table, stopped the nodes.
- **Cause:** Missed keys were counted nowhere, and a fetch that found nothing counted as zero bytes, though it kept its keys.
- **Fix:** A run stops at 1 MiB of missed keys, fetches those and runs again. The call pays for them while it waits, and every fetch counts with its keys.
- **Test:** `HeapTest.theKeysThatACallWaitsForAreFewAndPaidFor` and `theKeysOfAbsentRowsCountAsFetched`
- **Cost:** A call that misses over a MiB of keys takes more rounds. Each fetch counts 128 bytes more.
