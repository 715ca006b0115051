# An unreadable sector that a rebuild met ended the cluster

**Found by** an independent test of disks, copies and eras.

**How it showed.** The lock manager of three seats had an unreadable sector, or a bad bit among the keys, in its old log entries. Another seat got a new disk, and the lock manager gave up its vote.

**Cause.** The failed read made it reopen its stores. That met the same block, and a disk that cannot be opened is given up at once.

**Fix.** Damage among entries that are read only for others no longer stops the store (`Store.scanSpare`). A store with a bad sector is opened all the same, and is rebuilt once its vote can be spared. It is given up at once only if it fails again before it has taken a write.

**Cost.** A node that cannot do without the sector tries once more.

**Test.** `DamageTest.aDamagedBlockOfSpareRowsLeavesTheStoreWorking`.
