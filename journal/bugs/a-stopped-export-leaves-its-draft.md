# A stopped export left its draft

**Found by** an independent test of the commands.

**How it showed.** After SIGTERM, `out.csv.NNN.partial` stayed.

**Cause.** Only a `finally` deleted it, and a signal does not run that.

**Fix.** The JVM deletes it as it exits.

**Cost.** None.

**Test.** `ExportImportTest.aStoppedExportLeavesNoDraft`.
