# A drop made old damage in the disk log fatal

- **Found by** an independent test of [the erasing of dropped rows](the-disk-log-keeps-dropped-rows.md), before its release.
- **How it showed.** Two of three seats had a flipped bit in entries that nobody needed. A minute after a drop, both gave up their disks.
- **Cause.** The rewriting of the log's files met the damage, after which RocksDB takes no writes.
- **Fix.** The store first reads all that it would rewrite. If that is damaged it leaves the files alone, and the seat is rebuilt once the others can spare it.
- **Cost.** The log's keys and its last half minute are read twice.
- **Test.** `DroppedTableTest.aLogWithOldDamageIsNotRewrittenAndGoesOnTakingWrites`
