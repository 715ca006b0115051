# A late row cannot be read after a harmless change of its table (open)

- **Found by** a review of [an earlier fix](s9-late-names-that-no-node-gives.md).
- **How it showed.** A committed call's answer is lost, its table gains a column, and an era begins. Reading the row then throws.
- **Cause.** A table's revision does not say whether any name has passed to another column, and no node has the former definition.
- **Fix.** None, and none was tried. A second revision, of the last rename or drop, would tell the harmless changes apart.
- **Test.** `ChangeTableTest.aLostAnswerIsReadInANewEraIfItsTableHasOnlyGainedAColumn`, which is expected to fail.
