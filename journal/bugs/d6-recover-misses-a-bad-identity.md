# recover missed damage in the head of the log

- **Found by** an independent test of repairs.
- **How it showed.** With one bad byte in the node's identity, `recover` exited with 0 and the node never started.
- **Cause.** RocksDB's check of a database reads no blob files, which hold the log's values.
- **Fix.** `Salvage` reads the head of each log, as it does its entries. A log whose head is damaged counts as unreadable, so `recover` refuses and names it.
- **Test.** `SetAsideTest.recoverFindsDamageInWhatALogHoldsBeforeItsEntries`
- **Cost.** Nothing.
