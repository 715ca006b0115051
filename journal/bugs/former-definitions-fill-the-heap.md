# Watchers across a migration filled the heap

- **Found by:** an independent test of heavy and odd callers.
- **How it showed:** 200 wide tables each got a column. 70 slow HTTP watchers a node resumed from before that, and nodes ran out of heap. A review then found that one page across many dropped columns allocated 1.5 GB on the loop.
- **Cause:** A page of the change log was charged for its changes, but not for its own copies of the tables' definitions. To hide dropped columns, a definition was built again for each.
- **Fix:** A page pays for every definition that the catalog does not hold already. Any number of columns are dropped in one step.
- **Test:** `AmplifiersTest.pagesOfTheChangeLogPayForTheirFormerDefinitions` and `aPageHidesManyDroppedColumnsAtTheCostOfOne`.
- **Cost:** Such watchers get their pages in turn.
