# A key of a dropped table stays in the store's manifest (open)

- **Found by** an independent test of the commands.
- **How it showed.** Twenty seconds after a disk table was dropped, one of its keys was in `tables/current/MANIFEST-*`. Backups [no longer have it](x1-dropped-values-are-in-backups.md).
- **Cause.** RocksDB's manifest keeps the first and last key of every file that it has had since the store was opened.
- **Fix.** None was tried. A restart writes a new manifest.
- **Test.** `DroppedTableTest.noFileKeepsOneOfItsKeys`, which is expected to fail.
