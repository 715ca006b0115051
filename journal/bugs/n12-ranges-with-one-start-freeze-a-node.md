# Ranges with one start froze a node

- **Found by:** an independent test of load.
- **How it showed:** A read of 10,000 disk ranges with the same long start kept a node silent for many seconds.
- **Cause:** Fetched ranges were filed by their start, and those with one start were searched one by one.
- **Fix:** They are filed by both ends.
- **Test:** `FetchedRowsTest`
