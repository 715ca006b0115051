# A program from `toProgram` continues a scan in a replaced table, and commits (open)

**Found by** an independent test of the clients.

**How it showed.** A table was dropped and made again between two pages. `Prepared.of(steps.toProgram())`, with the continued scan and a put, committed and gave the new table's rows. `steps.prepare()` refused, as it should.

**Cause,** from reading the code. `toProgram` leaves behind where its scans began, and `Result.find` skips its check for a program that writes.

**Fix.** None was tried. Use `steps.prepare()`. `toProgram` could refuse steps that both continue a scan and write.

**Test.** `ContinuedScanTest.aBareProgramCommitsNothingInAReplacedTable`, which is expected to fail.
