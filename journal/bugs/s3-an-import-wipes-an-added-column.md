# An import wiped a column that was added while it ran

**Found by** an independent test of the commands.

**How it showed.** A value that had been written to the new column was null afterwards.

**Cause.** A row that gave every column known at the start was written by a put.

**Fix.** It is an upsert, which still takes away the lease and the time to live.

**Test.** `ExportImportTest.anImportKeepsAColumnThatWasAddedMeanwhile`.

**Cost.** Each row is read before it is written.
