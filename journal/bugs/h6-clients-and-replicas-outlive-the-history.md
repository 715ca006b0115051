# Clients and replicas held on to a history that had gone back

**Found by** independent tests of the clients and of repairs.

**How it showed.** After every folder was put back, a running client read the wrong column, or never attached again. A read replica served the old epoch for good.

**Cause.** Each keeps the highest schema revision, registration or roster revision that it has seen, and all three had gone back under one cluster id.

**Fix.** All three jump with the [era](h4-two-histories-share-their-counters.md), so clients need no change. Table ids index an array, and cannot jump that far. They skip at least a thousand.

**Tests.** In `ErasTest`: `aRunningClientAttachesAgainAfterEveryDiskHasGoneBack`, `aRunningClientForgetsTheSchemaOfTheHistoryBefore`, `aReplicaFollowsIntoTheNewHistory`.

**What is left.** A table id can be used again if over a thousand changes of the schema are undone, or by chance if the same folders are put back twice.
