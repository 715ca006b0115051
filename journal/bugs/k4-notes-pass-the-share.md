# The notes after keyed commits passed the records' share

**Found by** a review of the fix.

**How it showed.** After a burst of keyed writes to a wide table, each note added that table's definition to its record.

**Cause.** Only a new record was checked against the share.

**Fix.** The definitions are now [part of the new record](s9-kept-answer-of-a-client-that-died.md), and a note adds only a version. Any other growth of a record is checked too.

**Test.** `MemoryLimitTest.theDefinitionsThatAreKeptWithResultsKeepToTheShareToo`, which fails with the check of the share taken out.

**Cost.** Such a burst gets `memory_full` once it fills the share.
