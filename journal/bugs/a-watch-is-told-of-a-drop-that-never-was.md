# A watch was told of a drop that never was

- **Found by** an independent test of the clients and watches.
- **How it showed.** After 256 drops of scratch tables, a new table was made. A watch of it from before those drops ended as `dropped`.
- **Cause.** The schema keeps 256 tombstones, and assumes that any name may have been dropped before the oldest.
- **Fix.** Where that is only assumed, a seat searches its change log for a drop of the name (`DropSearch`), once for each table. A watch of one disk table leaves the decision to that. [Watches that the change log does not reach](a-forgotten-drop-is-assumed.md) are still open.
- **Cost.** The first such watch on a node waits while the log's list of commits is read.
- **Test.** `ChangeLogTest.manyDropsOfOtherTablesNeitherFeignADropNorHideOne`
