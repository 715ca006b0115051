# Rows that were exported and imported never expired

**Found by** an independent test of the commands.

**How it showed.** Rows with 10 s to live were still there after 22 s.

**Cause.** The file had no time to live, and a whole row that gives none loses it.

**Fix.** An export of a table whose rows can expire has the column `$ttlMs`, with what each row had left, and an import sets it. The cluster's time comes after the schema in the answer to a read of that, where older clients ignore it. A moment on the wall clock was not used, since no wall clock is trusted to expire a row.

**Test.** `ExportImportTest.rowsKeepWhatWasLeftOfTheirTimeToLive`.

**Cost.** Such files have one more column, which 0.4.0 refuses. Imported rows expire late by the file's age.
