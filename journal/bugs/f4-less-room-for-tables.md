# The default memory holds 1,175 MiB of tables, and not 1,250 (open)

- **Found by** a review of tests that had been loosened. 1993df14 lowered the figure in `HardInputsTest`.
- **How it showed.** Release 0.3.0 allowed 1,251 MiB of memory tables in `2g`. Tables of that size no longer fit.
- **Cause.** A busy node then passed its setting, so the share of everything else was raised.
- **Fix.** None. [An earlier attempt](../counted-budget.md#the-share-was-too-small) to win the room back failed, and no other was tried.
- **Test.** `HardInputsTest.theDefaultMemoryHolds1250MebibytesOfTables`, which is expected to fail. The lower figure is still checked too.
