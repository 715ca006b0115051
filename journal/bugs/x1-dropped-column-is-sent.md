# A dropped column's values reached later readers

**Found by** an independent test of rights.

**How it showed.** `row.stored()` showed them to a credential that was made after the drop.

**Cause.** A drop rewrites no row, and rows were sent as they are stored.

**Fix.** `Redaction` blanks them in every row that a step finds or a watch sends. Followers and the lock manager do it in the same steps, so checked reads still agree.

**Test.** `DroppedValuesTest.noStepReturnsADroppedColumn` and `noWatchShowsADroppedColumn`.

**Cost.** Each row of such a table is copied once more as it is read.
