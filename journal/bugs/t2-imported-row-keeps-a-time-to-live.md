# A whole imported row kept a time to live

**Found by** a review of the fix.

**How it showed.** The table's first time to live was given while the import ran.

**Cause.** The import cleared that column only if the table had it at the start.

**Fix.** Its check of the schema notices the new column, and the batch is made again.

**Test.** `ExportImportTest.aWholeRowLosesATimeToLiveThoughItsTableHadNoneWhenTheImportBegan`.

**Cost.** None.
