# A resumed watch missed a drop that was made below feature level 5

- **Found as** a limit of [the fix for resumed watches](a-resumed-watch-misses-a-drop.md).
- **How it showed.** A table was dropped at level 4 and made again, and the nodes restarted. A new watch from before the drop got `reset` or `gap`, and then the new table's changes with no `dropped`.
  A reader that did what those events ask had the right rows, except in one case. If a disk table had replaced a memory table, it took `reset` to mean that there were no rows.
- **Cause.** Such a drop leaves no tombstone.
- **Fix.** At first the client gave a gap after the reset. Such a watch now gets [one gap and no reset](a-watch-from-before-the-migration.md).
- **Test.** `WatchesFromOldLevelsTest.aWatchThatMayHaveMissedAnUnrecordedDropGetsOnlyAGap`

## Why no node can say `dropped`

Take two histories at level 4. In one, the table is dropped and made again just before version V, and in the other just after it. Memory writes fill the positions between. Then the outcomes of those calls are confirmed, another table is dropped, the disk log is trimmed, and all nodes restart.

The stored schema has ids and a revision, but no versions. `FormerTables` lets a definition go once no outcome needs it, and keeps only the versions of the last change and of the last definition that went. Both are now those of the other table's drop.
So the nodes hold the same state in both histories, and get the same request. A watch from V must go on in the first, and end in the second. A gap is right in both.

## What lost

These were judged on paper.

| Option | Why not |
| --- | --- |
| End every watch from before level 5 as `dropped` | It is false for each table that stayed, and tells its reader to stop for good |
| The same, but only from before the schema's last change | It is false less often, but a change of any other table brings it on, and a replica has no such record |
| Tombstones at level 4 | A node of 0.5.0 could not open the folder again, and its own drops would still have none |
