# An old watch was told of a drop that never was

- **Found by** a review.
- **How it showed.** A watch from before its table was made, with 256 drops of other tables between, ended as `dropped` if neither the change log nor a node's history served it from there.
- **Cause.** The schema keeps 256 tombstones, and assumed that any name might have been dropped before the oldest.
- **Fix.** From feature level 6, the drop that pushes a tombstone out writes it as a hidden disk row (`OldTombstones`). A table's creation reads that row, so no watch has to.
- **Cost.** About 30 bytes of disk for each name that was ever dropped. After 256 drops, a creation or a drop may wait for a disk read.
- **Test.** `ChangeLogTest.norDoTheyFeignOneOnceTheLogHasLostThem`.

## Tombstones that level 5 has lost

Two histories that drop different names, and then the same 256 tables, leave the same state at level 5 once the change log has been cut. So no release can tell them apart, and a watch from before those drops [gets a gap](a-watch-from-before-the-migration.md).
