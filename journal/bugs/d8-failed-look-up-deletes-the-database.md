# One failed look-up deleted the database

- **Found by** an independent test of storage.
- **How it showed.** One passing EIO on a `stat` at a start replaced the log or the tables with empty ones. On two nodes a commit was lost, and on all they founded a new cluster.
- **Cause.** `Files.exists` says false on any failure, and `StoreFolder`, `Salvage` and `DataFolder` decided deletes and foundings by it.
- **Fix.** They ask `Folders.exists`, which throws on anything but absence. The store then fails as after a refused write, and is opened again.
- **Test.** `UnreadableFileTest.aDatabaseThatCannotBeLookedUpIsNotReplacedByAnEmptyOne`
- **After an outage.** Reopening a disk in a running node takes the same path. On real processes, a failed look-up of each store on both holders of a row cost about 10 s, and no row or vote.
- **Cost.** Nothing.
