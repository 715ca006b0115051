# A full disk stopped reads

- **Found by** an independent test of storage.
- **How it showed.** With all disks full, memory transactions that read a disk row, and keyed ones, timed out.
- **Cause.** After one failed write a store dropped every call.
- **Fix.** Reads go on after a refused write, in `RocksStore` and in the simulator. They end only after damage or a failed read.
- **Test.** `ReopeningTest.itCanBeReadWhileItTakesNoWrites`
- **Cost.** Nothing.
