# A locked range of an index held up its table's expiry

**Found by** a review of the fix for [locked rows](t3-one-locked-row-stops-expiry.md).

**How it showed.** A transaction counts by an index under locks, and one of the counted rows falls due. Other rows go late, by up to that transaction's 10 s.

**Cause.** The search passes over rows that are locked, but a count locks only their index entries.

**Fix.** While one of the table's indexes has any lock, the search reads each row, and passes over it if one of its entries is locked (`Indexes.seemsLocked`). The sweep of an ended lease had the same fault, and does the same.

**Test.** `ExpiryTest.rowsThatAreDueInALockedRangeOfAnIndexHoldUpNoOther` and `aRowOfAnEndedLeaseInALockedRangeOfAnIndexHoldsUpNoOther`.

**Cost.** One more read of each such row. On a disk table the listing then waits for rows that are not cached, which the delete would have fetched. It was not timed.
