# A row of an answer that was lost before an era could not be read

- **Found by** a review of [an earlier fix](s9-late-names-that-no-node-gives.md).
- **How it showed.** A committed call's answer was lost, its table gained a column, and an era began. Reading the row then threw.
- **Cause.** An era erased the former definitions, since a client might ask for them by a version of the history that was given up. But it kept the outcomes.
- **Fix.** From feature level 6 it keeps both. The lock manager uses the older definitions for the outcomes that it holds, which are of its own history. Clients still cannot ask for them.
- **Cost.** One entry of the disk log, with the first disk commit at level 6.
- **Tests.** In `ChangeTableTest`: `aLostAnswerIsReadInANewEraIfItsTableHasOnlyGainedAColumn` and `fromLevel6ItHasTheRightOnesThere`. `FormerTablesTest.fromLevel6ItStillKnowsThoseOfItsOwnOutcomes`
