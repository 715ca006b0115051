# A program from `toProgram` continued a scan in a replaced table, and committed

**Found by** an independent test of the clients.

**How it showed.** A table was dropped and made again between two pages. `Prepared.of(steps.toProgram())`, with the continued scan and a put, committed and gave the new table's rows. `steps.prepare()` refused, as it should.

**Cause.** The builder, and not the step, knew where a scan began. `Prepared.of(prepared.program())` lost that too, and `assuming` replaced the check with its own.

**Fix.** The step carries its origin, and every `Prepared` takes its check from its steps. `assuming` adds to that check.

**Test.** `ContinuedScanTest`: `aBareProgramCommitsNothingInAReplacedTable` and `assertRefusedEverywhere`. It was also seen gone on three processes.

**Cost.** Making a `Prepared` walks its steps once more.
