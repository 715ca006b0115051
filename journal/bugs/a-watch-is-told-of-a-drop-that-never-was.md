# A watch was told of a drop that never was

- **Found by** an independent test of the clients and watches.
- **How it showed.** After 256 drops of scratch tables, a new table was made. A watch of it from before those drops ended as `dropped`.
- **Cause.** The schema keeps 256 tombstones, and assumes that any name may have been dropped before the oldest.
- **Fix.** At first a seat searched its change log for a drop of the name. Now [no tombstone is lost](a-forgotten-drop-is-assumed.md), and a watch from before those that were [gets a gap](a-watch-from-before-the-migration.md), so that search is gone.
- **Cost.** None.
- **Test.** `ChangeLogTest.manyDropsOfOtherTablesNeitherFeignADropNorHideOne`
