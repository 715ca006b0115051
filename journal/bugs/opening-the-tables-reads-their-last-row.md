# A bad block with the last rows kept the tables from opening

- **Found by** running the scripts of earlier releases' bugs again. The bug came with the second column family, so 0.7.0 does not have it.
- **How it showed.** One of three seats had a bad bit in its last row, and met it while it served another seat's new disk. It rightly kept its vote, and reopened its stores 1.6 s later. If the copy had not ended by then, the reopening failed, and the disk gave its vote up. That left one voter of three, and the cluster needed `recover`. No row was lost.
- **Cause.** `ColumnFamilies` looks for the last key of the change log in the usual family. It sought from the end. When there is no such key, that reads the last block of rows in each file.
- **Fix.** It first seeks from the start, which the files' indexes answer, and goes to the end only if there is a key.
- **Cost.** One more seek at each opening.
- **Test.** `DamageTest.tablesOpenWhicheverRowIsDamaged` failed for the last row. On real processes, with the copy held up for 12 s, the cluster stopped in two runs of two before the fix, and came back in the one run after it.

[Damage in a block that the opening does need](a-bad-block-that-the-opening-needs-costs-a-vote.md) has the same effect, and is open.
