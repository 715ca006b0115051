# Resting transactions kept their scratch

- **Found by:** an independent test of load.
- **How it showed:** 1,000 locking transactions, each resting after an index scan of one large row, stopped the nodes.
- **Cause:** Each kept its scratch buffers, its list of found keys and its last run's undo list, and paid for none of them.
- **Fix:** All scratch is dropped at the end of a run, and the undo list when the part is answered. Each private write is charged for its objects too.
- **Test:** `HeapTest.aRestingTransactionKeepsNoScratch`
