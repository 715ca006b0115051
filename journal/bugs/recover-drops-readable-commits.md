# `recover` reported success and dropped commits that it could read

- **Found by** an independent test, on real processes.
- **How it showed.** A node's last 100 commits were in its log's table files, and the write-ahead file was empty. With `ulimit -n 20000`, `recover` kept none of them. With 4,096 it kept all.
- **Cause.** With no limit on open files, an empty write-ahead file and one sorted run, RocksDB opens a folder for reading in its "compacted" mode. That reports values in blob files as absent (its issue 12503).
  `Salvage` then took the first absent entry for the end of the log.
- **Fix.** Every read-only open has a finite limit (`RocksOptions.readOnly`). There is one such call, which `recover`, `restore`, checkpoints and a node's start share.
  `Salvage` also looks for keys after an absent entry. If there are any, it says so and keeps the log's files. If that would leave nothing of the log, it refuses.
- **Cost.** One more seek for each pair of tables and log.
- **Tests.** In `SetAsideTest`: `recoverKeepsLargeEntriesWhenTheWriteAheadFileIsEmpty`, `recoverReportsAGapInTheLogAndKeepsWhatFollowsIt` and `recoverRefusesToDropALogThatBeginsAfterTheTablesEnd`.
- **What failed.** The first test passed without the fix as long as it only reopened the store. It has to empty the write-ahead file itself.
