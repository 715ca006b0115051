# A copy of full, ordered tables did not fit a node of equal memory

**Found by** an independent test of full tables.

**How it showed.** A read replica with the seats' own `--memory` halted while it copied small rows with rising keys.

**Cause.** Rising keys leave a tree's leaves seven eighths full. A copy gets them from several stripes and applies them on several threads, which leaves them about half full. An index gets its entries in yet another order.

**Fix.** A copy that passes its limit packs its trees before it is judged (`MemoryStore.pack`). Installing the rows in order would not have helped the indexes.

**Cost.** A pass over the leaves on a joining node whose tables are nearly full.

**Tests.** `MemoryTableTest.aPackedTreeIsWithinAPercentOfOneThatGotItsKeysInOrder`, and `FullCopyTest`.
