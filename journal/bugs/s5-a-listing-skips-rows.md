# A listing skipped rows when its order changed

**Found by** an independent test of the tables.

**How it showed.** Its index was made again with the columns in another order, or columns of the key traded names. It ended normally with most rows missing.

**Cause.** A page named only its table and its epoch.

**Fix.** `Scan.Origin` also has a checksum of the order's columns, by name and slot. It is taken from the schema of the node that answered, which after a stale read may be older than the client's. An index that is made again as it was still serves.

**Test.** `ContinuedScanTest`.

**Cost.** HTTP's `$of` is longer. A node of 0.4.0 refuses the new form with `bad_request`, so during an upgrade a listing must stay on one node.
