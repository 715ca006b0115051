# Memory calls wait behind their client's writes to a hung disk

**Open.**

**Found by** a review of [an earlier fix](held-back-calls-slip-in.md).

**How it shows.** Every disk hangs as a client sends megabytes of disk writes. That client's next memory call waits about 3 s, so one with a shorter timeout fails.

**Cause.** A session's calls are taken in order, and `DiskBacklog` takes no more until it has waited 3 s for the disk.

**Tried.** With a wait of 1 s, writes to a disk that was only slow were refused. Letting calls pass those that are held back was not tried.

**Test.** `HungDiskTest.aMemoryCallPassesMegabytesOfItsClientsDiskWrites`, which is expected to fail.
