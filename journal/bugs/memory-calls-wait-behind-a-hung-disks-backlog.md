# Memory calls wait behind their client's writes to a hung disk

**Partly fixed.**

**Found by** a review of [an earlier fix](held-back-calls-slip-in.md).

**How it shows.** Every disk hangs as a client sends megabytes of disk writes. That client's next memory call waits about 3 s, so one with a shorter timeout fails.

**Cause.** A session's calls are taken in order, and `DiskBacklog` takes no more until it has waited 3 s for the disk.

**Fix.** Such writes have [credit of their own](../disk-lane.md), and wait in the client.

**What is left.** A client knows a call's size, and not what its locks and missed keys take on the node. So a burst of calls with hundreds of small rows each can still fill a quarter of the room for waiting calls, and the old wait returns.

**Test.** `HungDiskTest.aMemoryCallPassesMegabytesOfItsClientsDiskWrites`, whose first case failed without the fix. `andABurstOfWideOnes` is expected to fail.
