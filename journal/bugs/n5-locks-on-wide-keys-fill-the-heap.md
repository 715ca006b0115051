# Locks on keys of many columns filled the heap

- **Found by:** an independent test of load.
- **How it showed:** One transaction of 2,900 small rows, with a key and 16 indexes of 16 columns each, stopped the nodes.
- **Cause:** The tree of locks had a node and a map for each column, ten times what a lock is counted as.
- **Fix:** A node spans any number of columns, and exists only where a lock sits or keys part.
- **Test:** `HeapTest.aLockTakesNoMoreForAKeyOfManyColumns`. `LockTableTest.locksOnKeysOfManyColumnsAreFoundAsTheyComeAndGo` checks the new tree.
