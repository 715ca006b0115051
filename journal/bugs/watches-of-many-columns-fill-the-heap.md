# Watches of replaced rows by many columns filled the heap

- **Found by:** an independent test of heavy and odd callers.
- **How it showed:** A reader watched one table's replaced rows by each of 250 columns. Replacing one row of 1 MB ended every node.
- **Cause:** `WatchIndex` decoded the old and the new row once for each column, and walked the row from its start each time. `Delivery` also copied a batch to redact it before it knew that anybody had room.
- **Fix:** A write is decoded once for all its watches, and its row is walked once. A batch is redacted only when it is sent.
- **Test:** `AmplifiersTest.watchesOfReplacedRowsByManyColumnsShareEachChange`.
- **Cost:** None.
