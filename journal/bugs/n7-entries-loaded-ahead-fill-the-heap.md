# Loading long index entries ahead filled the heap

- **Found by:** an independent test of the tables.
- **How it showed:** Calls that wrote nothing, on 16 rows with 16 indexes on a value of 8,000 bytes, stopped the nodes.
- **Cause:** The prefetcher copied every entry that a batch might delete.
- **Fix:** It stops after 64 KiB of entries. Sweeps and appliers share that code.
- **Test:** `HeapTest.fewLongIndexEntriesAreLoadedAhead`
