# A full heap left an embedded node's folder locked

- **How it showed.** Once, on a busy machine: an embedded node that a full heap had halted could not start again in the same JVM, because RocksDB's lock was still held.
- **Cause,** found by reading. `DatabaseSlot` forgot its database before closing it. If the heap ran out in between, the next try found nothing to close.
- **Fix.** The slot keeps the database until it has closed.
- **Test.** `TwinlogServerTest.aNodeThatAFullHeapHaltsAlwaysEndsAndStartsAgain` failed that once. No test forces the moment, so the cause is likely and not proved.
- **Cost.** None.
