# A key of a dropped table stayed in the store's manifest

- **Found by** an independent test of the commands.
- **How it showed.** Twenty seconds after a disk table was dropped, one of its keys was in `tables/current/MANIFEST-*`.
- **Cause.** RocksDB's manifest keeps the first and last key of every file that it has had since the store was opened.
- **Fix.** After it has merged a dropped table away, the store sets the manifest's size limit to zero for one flush, which begins a new one. RocksJava's builder lacks those two options, so its constructor is called by reflection.
- **Test.** `DroppedTableTest.noFileKeepsOneOfItsKeys`
- **Cost.** One more flush for each drop.
