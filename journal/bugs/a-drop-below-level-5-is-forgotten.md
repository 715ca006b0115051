# A resumed watch misses a drop that was made below feature level 5 (open)

- **Found as** a limit of [the fix for resumed watches](a-resumed-watch-misses-a-drop.md).
- **How it shows.** A table is dropped at level 4 and made again, and the nodes restart. A new watch from before the drop gets `reset` or `gap`, and then the new table's changes with no `dropped`. A reader that lists the table again, as those events ask, has the right rows.
- **Cause.** Such a drop leaves no tombstone.
- **Why it stays.** Release 0.5.0 kept no record of its drops, and at level 4 the schema must stay in the form that it reads. Ending every watch from before level 5 as `dropped` would be wrong for all the tables that stayed.
- **Test.** `WatchedSchemaTest.norOneWhoseTableWasDroppedBelowLevel5`, which is expected to fail.
