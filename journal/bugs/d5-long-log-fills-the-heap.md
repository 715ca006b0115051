# A long log filled the heap at each start

- **Found by** an independent test of storage.
- **How it showed.** A node that had lost `tables/` and had a few hundred MB of log exited with 70 at every start.
- **Cause.** `DiskLoader` read the whole log after the tables into memory.
- **Fix.** It stops after 56 MiB of committed entries. `Replay` applies those, and the disk is read again. `recover` goes the same way.
- **Test.** `FailingDisksTest.lostTablesAreRebuiltFromALongLogWithoutReadingItAllAtOnce`
- **Cost.** Nothing.
