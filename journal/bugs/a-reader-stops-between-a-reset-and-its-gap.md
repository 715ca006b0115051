# A reader that stops between a reset and its gap takes a disk table for empty (open)

- **Found by** a review of [an earlier fix](a-drop-below-level-5-is-forgotten.md).
- **How it showed.** A memory table is replaced by a disk table at feature level 4. Its reader gets a reset and then a gap. If it stops between them, and resumes from the reset's version, it never lists the rows.
- **Cause.** That version is the epoch's start, and says nothing of the table that the reader knew.
- **Fix.** None. The reader of a disk table that was never dropped resumes with the same request, and is promised no gap. A gap before the reset does not help, since the reset empties the reader's copy again. Another version in the reset would break programs that take the epoch from it. These were judged on paper.
- **Test.** `WatchedSchemaTest.soDoesAReaderThatResumesFromThatReset`, which is expected to fail.
