# A broken copy of the disk tables began again from nothing

- **Found by** an independent test, whose copy had reached 87% when its source failed.
- **How it showed.** The joiner logged that what had come was of no use, since `CURRENT` did not exist. It took tables that were mostly change log.
- **Cause.** The change log's blob files have no first keys, so they were sent first, by name, before RocksDB's list of files and the rows.
- **Fix.** They now follow the rows, the oldest first (`CopyOrder`). Only the newest two go ahead, since the salvage reads the outbox. The joiner keeps the change log as far as it can read it, and a merge takes the missing files off the list.
  `CURRENT` goes last, and the joiner writes its own. So a joiner of an earlier release, which would not notice the missing files, keeps nothing.
- **Cost.** During a rolling upgrade, such a joiner begins a broken copy again. A salvage writes the changes that it keeps once more. If the outbox reaches back beyond two flushes, the copy begins again as before.
- **Test.** `PartialCheckpointTest.aCopyWithALongChangeLogKeepsWhatHasCome`. On three processes with 1.2 GB of tables, a source was frozen at 70%. The copy now went on from the other seat.
