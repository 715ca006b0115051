# One locked row held up the expiry of its table, or the sweep of its lease

**Found by** an independent test of the tables; the part on leases by a review.

**How it showed.** A transaction held a shared lock on a row that fell due, and the table's other rows went seconds late.

**Cause.** Rows were deleted in order, a page to a transaction, and that transaction waited for the lock.

**Fix.** The search passes over rows that are locked. One transaction of its own waits for those, so a row that is always locked by somebody still goes (`ExpirySweep`). A lease's sweep waits for a lock only when it has nothing else to delete.

**Test.** `ExpiryTest.aLockedRowThatIsDueHoldsUpNoOther` and `aLockedRowOfAnEndedLeaseHoldsUpNoOther`.

**Cost.** A look at the lock table for each row.

**Many locked rows.** Each search began at the start, so over 4,096 locked rows, or a lease's whole page of 512, still held up the rest. A table's search now goes on where the last one stopped.
A lease's listing passes over as many rows as were found locked. That takes time in the square of their number, in steps of 512, and was not timed.
The tests are `thousandsOfLockedRowsThatAreDueHoldUpNoOther` and `thousandsOfLockedRowsOfAnEndedLeaseHoldUpNoOther`.
