# Caps and shares can be passed by a little

- **State:** open.
- **Found by:** reviews of [the cap on a table](uncommitted-transactions-pass-a-cap.md) and of [the notes of keyed records](k4-no-room-for-the-note.md).
- **How it shows:** A credential that enlarges its own keyed records, a few bytes at a time, takes the room for the keys of others, and can take the tables a 64th past their limit. Commits on their way to the disk can pass `table-mib` by what their tree takes beyond 16 bytes a row.
- **Cause:** Any growth of a record by up to 64 bytes is taken for the note of its version, which must never be refused. The growth of a tree is known only once the rows are in it.
- **What a fix needs:** A note would have to be told by its content: it fills an empty answer and changes nothing else. A commit would have to reserve the most that its tree can grow. Neither was tried.
- **Test:** `MemoryLimitTest.recordsThatTheirCallerEnlargesKeepToItsShare` shows the first, and is expected to fail.
