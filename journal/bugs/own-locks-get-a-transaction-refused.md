# A transaction's own locks got it refused for good

- **Found by:** an independent test of heavy and odd callers.
- **How it showed:** On an idle cluster, 600 counts of ranges and 9,000 puts to one disk table always got `overloaded`.
- **Cause:** The search for each range walked past all the transaction's own row locks, and that counted against the limit on checks.
- **Fix:** Once a request has looked at 100,000 locks, it notes the other owners' locks at each node of the tree, and checks only those (`LongSearch`).
- **Test:** `LockTableTest.anOwnersOwnLocksNeverGetItRefused` and `aLongSearchFindsTheLocksOfOthers`.
- **Cost:** None. Such a request holds the table of locks for less time.
