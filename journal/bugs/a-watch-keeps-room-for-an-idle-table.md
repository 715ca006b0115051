# A watch of several tables kept room for an idle one

- **Found by** a review of [an earlier fix](watches-of-several-tables-fill-the-heap.md).
- **How it showed.** After a shortage of room, the watch kept a part of its client's quota for as long as one of its tables had no change.
- **Cause.** `MergedFeed` reserved room for the first batch that each table had given up. If all changes of that batch had been told, it never came again.
- **Fix.** It reserves room for the first batch that has an untold change.
- **Cost.** None.
- **Test.** The client's `WatchTest.aWatchOfSeveralTablesReservesNothingForOneWhoseChangesItHasTold`
