# recover stopped at a lost file of entries that it did not need

- **Found by** an independent test of the log's [large entries](../writing-once.md), before their release.
- **How it showed.** One of the log's `.values` files was missing or cut short, and the tables had applied all of its entries. `recover` failed with "is missing or cut short" each time, and named no way on, although every commit could be read.
- **Cause.** `Salvage` read only the entries that it needed, so it took the log for whole and kept it. The opening that followed checks every listed file.
- **Fix.** `Salvage` makes the same check. Such a log now counts as damaged, so its readable entries are copied to a new one.
- **Test.** `SetAsideTest.recoverGoesOnWithoutAFileOfLargeEntriesThatTheTablesHaveApplied`
- **Cost.** Nothing.
