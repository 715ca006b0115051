# `recover` of 0.5.0 dropped the commits in the redo log

- **Found by** an independent test, on real processes, before any release had the [redo log](../redo-log.md).
- **How it showed.** A node at feature level 5 confirmed 50 commits and was killed. RocksDB's write-ahead file was cut back to its synced length, as a power cut may do. The `recover` of 0.5.0 then succeeded with no note, and the node came back with none of the 50. With this release's command it kept them all.
- **Cause.** Only the level in the node's identity kept an older release out. A node reads that, but `recover` does not. It wrote to the log and moved the sync mark, so `REDO` looked out of date.
- **Fix.** Before its first write to `REDO`, a node puts the empty file `twinlog-format-1-redo` in its folder. Release 0.5 refuses such a folder before it opens either store.
- **Cost.** A node of 0.5.0 now names that file in its refusal, and not the feature level.
- **Test.** `DataFolderTest.oneWithARedoLogHasAMarkThatOlderReleasesRefuse`.
- **What lost.** Renaming `twinlog-format-1` would move the file that holds the folder's lock.
