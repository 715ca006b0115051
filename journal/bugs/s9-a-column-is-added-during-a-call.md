# An answer can differ from its version by a column that is added meanwhile (open)

- **Found by** an independent test of the core.
- **How it shows.** A disk transaction runs while an addition is being flushed, and commits after it. A keyed request's first answer then has the column, with its default, and its repeat lacks it. A late answer can have a column that was added after its version. No value is wrong.
  An interactive transaction's earlier reads lack the column too, as the manual says of any row that has been read.
- **Cause.** An addition locks no table. A keyed request keeps its tables as they were when it ran, and the nodes keep no former definition for an addition.
- **Why it stays.** No fix was tried. Locking the table would break the promise that an addition blocks no transaction. Keeping a definition for each addition would change what a level 4 entry writes to the table store.
- **Test.** `ChangeTableTest.aKeyedRepeatHasAColumnThatWasAddedJustBeforeItsCommit`, which is expected to fail.
