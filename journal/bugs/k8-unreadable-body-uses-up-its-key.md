# A body that could not be read used up its key

**Found by** an independent test of the clients.

**How it showed.** After a cut-off `PUT /v1/tables/T`, the whole request was refused as another request with the same key.

**Cause.** The key is taken before the body is read, and the error was remembered.

**Fix.** An error that the node finds in the body frees the key.

**Test.** `HttpFeaturesTest.aBodyThatCannotBeReadLeavesItsKeyFree`.

**Cost.** None.
