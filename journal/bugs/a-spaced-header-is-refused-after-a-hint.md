# An import refused a header with spaces after `sep=;`

**Found by** an independent test of the imports.

**How it showed.** The header `id; name` was said to name no column.

**Cause.** The import looked for such spaces in the first line, which was the hint.

**Fix.** It looks in the header. That costs nothing.

**Test.** `ExportImportTest.aFileAsPeopleSaveItReadsLikeACleanOne`.
