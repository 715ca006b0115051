# A late answer's names are not known if no node gives them

- **Found by** an independent test of the core, and a review.
- **How it showed.** An answer is lost while the schema changes, and comes later.
  - If the deadline passes before a node has given the former names, the row has the later ones, and so lacks a column that was dropped. If a name may have passed to another column, reading it throws.
  - At feature level 3, and across the start of an era, no node can give them. If two columns traded names before the commit and traded back after it, all unheard by the client, each value is read under the other's name.
  - Seed 91000001261 of 0.5.0 could not read rows of tables that had never changed, because another table had changed often.
- **Cause.** An outcome is kept without its tables, and a table did not say when it last changed.
- **Fix.** Each table has a [revision](../identities.md), which is the version of its last change. An answer that is no older needs no look-up. For an older one the lock manager sends the former tables with the answer. Only if it does not know them does the client ask, and if no node tells, reading the row throws.
- **Test.** `ChangeTableTest`: `andThoughNoneDoesUntilItsDeadline`, `norIsOneInANewEra`, and `aLostAnswerOfAnUnchangedTableIsReadWhateverTheNodesHaveForgotten`, which is the seed's case.
- **Cost.** A row whose table did change, and that no node remembers, throws even if the change was harmless.
- **Over HTTP.** The row threw while the answer was being written, so the connection closed with no response. `Transactions` now checks a late result first, and fails with `unknown_outcome` and the commit's version. No other code says that a write may have been applied.
  `LateJsonAnswerTest` failed before that with the bare exception.
- **What stays a limit.** A bounded store cannot remember every former definition, so such rows get an error, which the manual lists. Until the schema first changes at level 5 the client judges as before (`LateNameGuard`).
