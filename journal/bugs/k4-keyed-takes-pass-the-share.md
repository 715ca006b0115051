# Keyed deletes that returned their rows filled the memory tables

**Found by** a review of the fix.

**How it showed.** A queue's jobs were each taken by a keyed delete, and their records took all the room.

**Cause.** A request that freed as much as its record took was exempt from the share, so that deletes work in full tables.

**Fix.** It is exempt only while the tables are within 1/128 of their limit.

**Test.** `MemoryLimitTest.keyedDeletesThatReturnTheirRowsKeepToTheShareToo`.

**Cost.** While the records fill their share, that of a keyed delete [goes to disk](k4-keyed-deletes-of-small-rows.md).
