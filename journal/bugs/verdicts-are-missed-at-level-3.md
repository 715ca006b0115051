# At feature level 3, a node that missed its verdict served its wrong row

- **Found by** an independent test of the core.
- **How it showed.** The level was held at 3. `verify` outvoted a node, which was killed before it heard that. After its restart it served the wrong row.
- **Cause.** The lock manager [told the other seats](d9-verdict-of-divergence-is-forgotten.md) of a verdict only at level 4. A running node of 0.4.0 that hears of it that way gives up its disk, but keeps the rows that it has cached.
- **Fix.** It goes by the outvoted node's release, which its report shows. A verdict on a node of 0.4.0 is held back until that seat has a new process, and any other is told at once.
- **Test.** `DivergenceTest.aMissedVerdictIsRememberedAtTheOldLevelToo`. `WitnessTest` has the node of 0.4.0, and its `theVerdictOutlastsTheLockManager` is expected to fail.
- **Cost.** None. No message has changed.
- **What is left.** A lock manager of 0.4.0 remembers no verdict. One of this release forgets a verdict that it holds back if it restarts first. Either takes a seat that runs 0.4.0, and the next `verify` finds the row again. Telling the seats at once would keep the verdict, but a running node of 0.4.0 could then serve its cached row where no `verify` sees it.
