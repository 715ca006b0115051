# Records that their caller enlarged passed its share

- **Found by:** reviews of [the notes of keyed records](k4-no-room-for-the-note.md) and of [the cap on a table](uncommitted-transactions-pass-a-cap.md).
- **How it showed:** A credential that enlarged its own keyed records, a few bytes at a time, took the room for the keys of others.
- **Cause:** Any growth of a record by up to 64 bytes was taken for the note of its version, which must never be refused.
- **Fix:** A note must fill an empty answer, and add no more than a version takes. Emptying the answer again is charged to the caller.
- **Cost:** Each write of a record looks at that column of its old and its new row.
- **Test:** `MemoryLimitTest.recordsThatTheirCallerEnlargesKeepToItsShare`.
- **The cap was no bug:** `table-mib` bounds a table's rows, and commits on their way reserve those exactly. Only the tree above them is estimated, and the next check counts its true size, so the error cannot add up. Reserving the most that a tree can grow would refuse writes far below the cap.
