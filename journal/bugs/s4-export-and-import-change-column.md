# An export or import changed column half way

**Found by** an independent test of the commands.

**How it showed.** After a rename and an addition under the old name, the rest of a CSV export came from the new column. An import wrote into it. Both exited with 0.

**Cause.** Names were looked up again for each page or batch.

**Fix.** An export, and the text of `scan`, read by the slots of the table that they began with, and fail if a column is dropped. Each batch of an import is [guarded](s6-a-continued-scan-commits-in-a-replaced-table.md), and runs only while its names mean the same slots of the same table.

**Test.** `ExportImportTest`: `anExportKeepsToItsColumnsWhenANamePassesToAnother`, `anExportFailsIfOneOfItsColumnsIsDropped` and `anImportWritesNothingIntoAColumnThatHasTakenTheNameOfAnother`.

**Cost.** Two more steps in each batch.
