# A reader that stops between a reset and its gap takes a disk table for empty

- **Found by** a review of [an earlier fix](a-drop-below-level-5-is-forgotten.md).
- **How it showed.** A memory table is replaced by a disk table at feature level 4. Its reader gets a reset and then a gap. If it stops between them, and resumes from the reset's version, it never lists the rows.
- **Cause.** That version is the epoch's start, and says nothing of the table that the reader knew.
- **Fix.** Such a watch now gets [one gap and no reset](a-watch-from-before-the-migration.md), and so does a new watch of a disk table from the start of an epoch before the migration. That gives up the two promises below, only for those versions. The gap leads past the migration, so a reader that reconnects gets further.
- **Test.** `WatchesFromOldLevelsTest.aReaderThatStoppedAtAnOldResetIsToldToListTheTable`

## Why no fix keeps every older promise

Reader A knew the memory table. Reader B has only ever known the disk table. Each resumes from a version of level 4, in an epoch E of level 5 or above.

1. The drop left no version, so [no node can tell A from B](a-drop-below-level-5-is-forgotten.md#why-no-node-can-say-dropped). They get the same events.
2. B is promised a reset whose version is the start of E. So A gets it too, and empties its copy. Whatever came before that is undone.
3. Either may stop there, and is told to resume from E.0. So does a reader C, whose watch stayed open through the reset.
4. All three now send the same bytes to the same cluster. C is promised no gap, and no change that was not committed after E.0. A needs one or the other.

Each way out breaks step 2 or step 4 for readers of tables that were never dropped: no reset, a reset with another version, or a gap for every watch from E.0. With the last, a reader that reconnects after each gap would never get further.
