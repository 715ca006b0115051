# A watch that resumed after a drop skipped the table's last changes

**Found by** an independent test of the clients.

**How it showed.** It ended with `no_such_table` and no gap, although the changes were in every node's history.

**Cause.** A node found the table by its name, in the schema of the present.

**Fix.** Each node keeps `PastTables`, the definitions that were dropped or renamed, with their positions. A watch takes the table that had the name at its version. If the node no longer knows the table, the client reports a gap before the end. A review found that forgetting one table's past gave every resuming watch a gap, so that is now tracked by the table's name.

**Test.** `WatchedSchemaTest`.

**Cost.** Up to 2 MiB of heap on each node.
