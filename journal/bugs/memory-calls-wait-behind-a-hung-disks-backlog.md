# Memory calls wait behind their client's writes to a hung disk

**Open.**

**Found by** a review of [an earlier fix](held-back-calls-slip-in.md).

**How it shows.** Every disk hangs as a client sends megabytes of disk writes. That client's next memory call waits about 3 s, so one with a shorter timeout fails.

**Cause.** A session's calls are taken in order, and `DiskBacklog` takes no more until it has waited 3 s for the disk.

**Tried.** With a wait of 1 s, writes to a disk that was only slow were refused. These were judged on paper:

| Option | Why not |
| --- | --- |
| The node lets calls pass those that it holds back | The memory call is still in the client or the socket, behind more than the node has room for |
| The client keeps its disk writes in flight under 3 MiB | That much behind one lock would stop all its other disk writes. A disk that was slow before it hung still holds calls back at 512 KiB |
| The client asks the node to stop waiting | A stall of half a second then refuses disk writes, and their retries change their order |

**Test.** `HungDiskTest.aMemoryCallPassesMegabytesOfItsClientsDiskWrites`, which is expected to fail.
