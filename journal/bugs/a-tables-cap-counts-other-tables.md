# A table grew past its cap, and writes under the cap were refused

- **How it showed.** Under `table-mib:1`, plain puts of 100 KB stopped after 9 rows, but all 60 transactions that moved such a row in from another table committed. One transaction of 600 KB was refused by an empty table.
- **Cause.** The check added the growth of the whole transaction, with its other tables and indexes, to one table's size, and was skipped if that growth was not positive. A one-shot run has already changed the table, so its growth also counted twice.
- **Fix.** Growth is counted for each table, and added to the size only while the writes are private.
- **Cost.** One update of a small map for each write, under a cap only.
- **Later.** Transactions that had not committed [did not see each other's growth](uncommitted-transactions-pass-a-cap.md).
- **Test.** `CapsTest.rowsThatMoveFromAnotherTableCountAgainstTheCap` and `aTransactionMayFillEachOfItsTablesToTheCap`
