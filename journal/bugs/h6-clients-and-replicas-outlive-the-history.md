# Clients and replicas held on to a history that had gone back

**Found by** independent tests of the clients and of repairs.

**How it showed.** After every folder was put back, a running client read the wrong column, or never attached again. A read replica served the old epoch for good.

**Cause.** Each keeps the highest schema revision, registration or roster revision that it has seen, and all three had gone back under one cluster id.

**Fix.** All three jump with the [era](h4-two-histories-share-their-counters.md), so clients need no change. Table ids have only 31 bits, so they jump to the seconds since 2025. At first they skipped one or two thousand, and were used again if more changes of the schema were undone.

**Tests.** In `ErasTest`: `aRunningClientAttachesAgainAfterEveryDiskHasGoneBack`, `aRunningClientForgetsTheSchemaOfTheHistoryBefore`, `aReplicaFollowsIntoTheNewHistory`, `noTableIdIsUsedAgainHoweverManyTheHistoryBeforeUsed`.

**Cost.** After an era, the id of a new table takes four bytes in each write, not one.

**Limit.** After a second era, ids rise only if the history between made fewer than one table or index a second, on average, and [the clocks did not go back](h3-one-slow-clock-after-a-restore.md).
