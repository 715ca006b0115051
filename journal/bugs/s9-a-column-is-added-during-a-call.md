# An answer differed from its version by a column that was added meanwhile

- **Found by** an independent test of the core.
- **How it showed.** A disk transaction ran while an addition was being flushed, and committed after it. A keyed request's first answer then had the column, with its default, and its repeat lacked it.
  A late answer had a column that was added after its version. The reads of an interactive transaction with locks lacked one that was added before it. No value was wrong.
- **Cause.** An addition locked no table, and the nodes kept no former definition for it.
- **Fix.** An addition is no special case any more. It locks the table as a drop does, and `PastTables` and `FormerTables` keep the definition before it.
  This needs no feature level: the stored record has its old form, and no checksum covers it. A node of 0.5.0 merely knows less.
- **Cost.** Writes to the table wait for the addition's one flush, and the addition waits for transactions that hold locks on it. A watch's changes from before an addition lack the column.
- **Tests.** In `ChangeTableTest`: `aKeyedRepeatHasAColumnThatWasAddedJustBeforeItsCommit`, `aLostAnswerLacksAColumnThatWasAddedAfterIt` and `aTransactionsReadsHaveAnAddedColumnIfItsVersionHas`.
  The last replaces a test of the old promise that an addition waits for nobody.
