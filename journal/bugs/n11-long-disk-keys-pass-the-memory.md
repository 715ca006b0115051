# Long disk keys took a node past its memory

- **Found by:** an independent test of the tables.
- **How it showed:** With 100,000 disk rows whose keys had 7 KB, a node of `2g` had 3 to 4.6 GB resident.
- **Cause:** Blocks and index partitions had 4 KiB, so each held one key. The top level of each file's index then had every key whole, and it was pinned in the cache.
- **Fix:** Blocks and partitions have 16 KiB, index keys share their prefixes, files have 32 MiB, and nothing is pinned.
- **Test:** `LongKeysTest`
- **Cost:** A read that misses the caches takes a block of 16 KiB from the disk, not 4.
- **Not solved, or tried in vain:** A merge still holds one file's index in memory. Long keys that compress very well, and share their start only in twos or threes, could make that large. This was not tried.
