# Caps and shares can be passed by a little

- **State:** open.
- **Found by:** reviews of [the cap on a table](uncommitted-transactions-pass-a-cap.md), [the share of keyed records](k4-one-caller-takes-the-whole-share.md) and [their notes](k4-no-room-for-the-note.md).
- **How it shows:** After each failover a credential gets half of what is left of the room for keyed records. Commits on their way to the disk can pass `table-mib` by what their tree takes beyond 16 bytes a row. A credential that writes its own records can take the tables a 64th past their limit.
- **Cause:** `RecordReserve` lives in the lock manager alone. The other two rest on estimates of a write's growth.
- **What a fix needs:** A new lock manager would have to count the records by their callers, in slices, since there may be millions. That was not tried.
- **Test:** `MemoryLimitTest.aFailoverGivesACallerNoMoreRoomForItsKeys` shows the first, and is expected to fail.
