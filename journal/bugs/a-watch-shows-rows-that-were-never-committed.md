# A watch of a memory table showed rows that were never committed

- **How it showed.** A transaction set a row to 2 and then to 3, and made and deleted another. A watch of a memory table got all four writes. On disk the same transaction gave one change.
  A watch of replaced rows told an owner that it had lost a row which it had held only inside that transaction.
- **Cause.** A memory transaction runs directly on the tables, and logs each write as it happens. `WatchIndex` turned each into a change.
- **Fix.** `WatchIndex` gives each row one change for each transaction, from the row before the first write to the row after the last. A row that came and went has none. The log is unchanged, so this holds under a lock manager of 0.7.0 too, and the path of a call pays nothing.
- **Cost.** A node with watches passes over each record's writes once more. It builds a map of keys only for a record that writes twice to a watched table.
- **Tests.** In `WatchTest`: `aRowThatATransactionWritesSeveralTimesChangesOnce` and `aWatchOfReplacedRowsSeesNoRowThatWasNeverCommitted`.
