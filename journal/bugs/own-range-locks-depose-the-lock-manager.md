# A transaction's own range locks deposed the lock manager

- **Found by:** an independent test of heavy and odd callers.
- **How it showed:** One caller repeated a disk transaction that counted 900 ranges and got 600 rows, whose keys had 8,000 bytes in common. The lead moved again and again.
- **Cause:** Each new lock was compared with every range of its own transaction, to see whether one covered it.
- **Fix:** An owner keeps its ranges in order (`OwnRanges`), and finds a covering one with about ten comparisons. The search of the tree compares none of the asker's own locks.
- **Test:** `LockTableTest.anOwnersLongRangesCostLittleMoreIfTheyHaveMuchInCommon`.
- **Cost:** One entry of a map for each range.
