# The notes after keyed commits passed the records' share

**Found by** a review of the fix.

**How it showed.** After a burst of keyed writes to a wide table, each note added that table's definition to its record.

**Cause.** Only a new record was checked against the share.

**Fix.** Any growth beyond that of a version is checked. If it is refused, the client notes the version alone.

**Test.** `MemoryLimitTest.theDefinitionsThatAreNotedWithResultsKeepToTheShareToo`.

**Cost.** The repeat of such a request has the newest column names.
