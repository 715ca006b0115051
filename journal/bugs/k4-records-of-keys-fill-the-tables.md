# One caller's keyed requests filled the memory tables for everybody

**Found by** an independent test of limits.

**How it showed.** Keyed rewrites of one row of 1 MB left no room for another caller's small put. With full tables, a keyed delete was refused.

**Cause.** Each record keeps its results for five minutes, and counted like any other row.

**Fix.** The records have a share of their own (`Room.lacksRoomForRecord`): half of the room that other rows leave, and a third for records over 4 KiB. Past it a new key gets `memory_full`, and no record is dropped early. They may pass the tables' limit by 1/128, so keyed deletes work there.

**Test.** `MemoryLimitTest.theRecordsOfKeysLeaveRoomForRowsAndForSmallRecords` and `aKeyedDeleteWorksWhenTheTablesAreFull`.

**Cost.** Only half as many keys fit as before. A part of the share is [kept for other callers](k4-one-caller-takes-the-whole-share.md).
