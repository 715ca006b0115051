# At feature level 3, a node that missed its verdict served its wrong row

- **Found by** an independent test of the core.
- **How it showed.** The level was held at 3. `verify` outvoted a node, which was killed before it heard that. After its restart it served the wrong row.
- **Cause.** The lock manager [told the other seats](d9-verdict-of-divergence-is-forgotten.md) of a verdict only at level 4. A running node of 0.4.0 that hears of it that way gives up its disk, but keeps the rows that it has cached.
- **A partial fix, in 0.5.0.** A verdict on a node of 0.4.0 was held back until that seat had a new process. A lock manager that restarted first forgot it, and one of 0.4.0 remembered none.
- **Fix.** [No node of 0.4.0 runs beside 0.6.0](../feature-level.md#dropping-levels-2-and-3), so every verdict is told at once, and the holding back is gone.
- **Test.** `DivergenceTest.aMissedVerdictIsRememberedAtTheOldLevelToo` runs at level 4, with a verdict such as 0.5.0 gives. `belowLevel5AMissedVerdictOfThisReleaseIsRememberedToo` has one from a real comparison. There a node that was killed withholds the table, and is rebuilt only after a second comparison, about 18 s later. `scripts/test-upgrade` shows that real nodes of 0.4.0 are refused.
- **Cost.** A running cluster of 0.4.0 is upgraded in two steps.

Since 0.8.0 no cluster runs below feature level 6. This code and its tests are gone.
