# One bad bit in a record's type hung every opening of a store

**Found by** an independent test of damaged disks.

**How it showed.** The type of a record in a manifest turned from 1 to 5. The node's start, `recover`, a backup and a new seat's copy then never ended.

**Cause.** RocksDB looks at the type before the checksum. It calls the type of a recycled file a bad record, but does not move past it. The write-ahead log has the same reader.

**Fix.** `LogRecords.checkTypes` walks both kinds of file before any opening, and reports damage. `recover` reads such a log through a stand-in in which the record only fails its checksum, so the earlier entries still count.

**Cost.** Each opening reads those files once more.

**Test.** `DamageTest.everyWrongTypeOfARecordIsDamageAndLeavesALogsEarlierEntriesReadable`.
