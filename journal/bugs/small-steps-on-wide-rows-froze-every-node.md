# Small steps on wide, indexed rows froze every node

**Who found it.** An independent test of the limits. A review of the other steps found the last three cases.

**How it showed.** One request of 9,990 adds to a row of 256 columns, with 16 indexes of 16 late columns, silenced three nodes for 9 to 20 s. It was sent again to each new lock manager, and deposed that too.

**Cause and fix.** Each case did work in proportion to something that nothing counted.

| case | cause | fix |
| --- | --- | --- |
| Wide indexes | Every write built the old and new entry of every index, and walked the row anew for each column. A memory table did that again, on every node | `RowColumns` finds each column once, and encodes a long one once. An index whose columns did not change builds nothing. What is left counts as the call's work |
| Keys, entries and defaults full of NULs | Each NUL cost a search and a copy. 9,990 scans with such bounds took 1.6 to 6.7 s | `Keys` escapes them, and finds a column's end, by words. Keys that a run builds count as its work |
| A scan of an unordered table under locks | Each scan wrote the transaction's private rows into the table, with their entries, and then undid that. The old rows were not counted | The private rows are merged in by hash, and the table is left alone |
| Repeated reads of a keyed request's record | Redaction parsed up to 20,000 steps, and went through the table's columns for each. 9,000 reads silenced a node for 6 s and made 19 lock managers | Each table is gone through once, and each step and row counts as 32 working bytes |

**Cost.** Two kinds of request that 0.8.0 ran can get `too_large`: one that redacts over two million steps and rows of kept results, and one whose scans of an unordered table pass over 32 MiB of rows that it has itself replaced or deleted. An ordered table always counted those.

**Test.** `WideRowsTest`, `RowColumnsTest` and `KeysTest`.
