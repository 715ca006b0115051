# Table ids filled the heap

- **Found by:** a review.
- **How it showed:** A memory table made after 25 million schema changes took 200 MB of heap, at every start too.
- **Cause:** The tables lay in an array by their id, and each schema change uses up an id.
- **Fix:** They lie in a hash map.
- **Test:** `MemoryTablesTest`
