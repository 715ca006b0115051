# The repeat of a keyed, paged count got no answer once its index and column were dropped

**Found by** an independent test of the clients.

**How it showed.** The node closed the HTTP connection.

**Cause.** A kept answer is shown without dropped columns, and so without their indexes. `Table.positionOf` then threw while the answer was being written.

**Fix.** Without its index, `next` has only the columns of the key, as that of a scan does.

**Test.** `HttpFeaturesTest.aPagedCountIsRepeatedThoughItsIndexAndColumnHaveBeenDropped`.

**Cost.** None.
