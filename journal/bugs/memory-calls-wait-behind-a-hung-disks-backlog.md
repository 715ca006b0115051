# Memory calls wait behind their client's writes to a hung disk

**Partly fixed.**

**Found by** a review of [an earlier fix](held-back-calls-slip-in.md).

**How it shows.** Every disk hangs as a client sends megabytes of disk writes. That client's next memory call waits about 3 s, so one with a shorter timeout fails.

**Cause.** A session's calls are taken in order, and `DiskBacklog` takes no more until it has waited 3 s for the disk.

**Fix.** Such writes have [credit of their own](../disk-lane.md), and wait in the client.

**The second fix.** A client knows a call's size, and not what its locks and missed keys take on the node. So a burst of calls with hundreds of small rows each still filled a quarter of the room for waiting calls, and the old wait returned.
The node now sets further disk writes aside, unrun and in their frames (`HeldWrites`), and takes the calls behind them. They then hold only what the client's credit has counted. Weighing a call by its steps was rejected, since one step can delete thousands of rows.

**Cost.** A program that is sent whole is decoded once more if it is set aside. One of over 64 KiB is set aside unread, even if it writes only memory.

**Tests**, in `HungDiskTest`. The first cases of `aMemoryCallPassesMegabytesOfItsClientsDiskWrites` and `andABurstOfWideOnes` failed without their fixes.

## What is left

A client whose *reads* of a hung disk fill that quarter is still held back as a whole, for 3 s. Nobody can tell such a read from a cached one before it has run. `HungDiskTest.andABurstOfWideReads` is expected to fail.
