# A locked range of an index holds up its table's expiry

**Found by** a review of the fix for [locked rows](t3-one-locked-row-stops-expiry.md).

**How it showed.** A transaction counts by an index under locks, and one of the counted rows falls due. Other rows go late, by up to that transaction's 10 s.

**Cause.** The search passes over rows that are locked, but a count locks only their index entries.

**Fix.** **Open.** The search would have to read each row to know its entries. That was not tried.

**Test.** `ExpiryTest.aRowThatIsDueInALockedRangeOfAnIndexHoldsUpNoOther`, which is expected to fail.

**Cost.** None.
