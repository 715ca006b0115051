# Disks that filled during a hand-over left no lock manager

**Found by** an independent test of full disks.

**How it showed.** The lock manager's disk filled, and the other two followed a moment later. No read or memory transaction worked until disks were freed.

**Cause.** The lock manager hands over once the others have flushed a trial entry. The successor then needs three more flushes on a majority: the vote, its first entry and its registration. A term cannot be taken back, so nothing led to the old lock manager again.

**Fix.** The log's `REDO` file never grows. When RocksDB refuses a write, `RedoReserve` reports the failure and takes up to 32 more writes into that file alone, which finishes an election that has begun. The end of the file is kept free for that.
No hand-over begins unless a majority of the disks has reported no failure.
Waiting longer, or asking for free space, would only have moved the moment. Keeping the old lock manager until its successor had registered would have needed two leaders of the disk log.

**Cost.** One more flush in about a thousand. A few small commits may succeed on a disk that has just filled.

**Tests.** `RedoReserveTest` fails without the fix. `FillingDisksTest` shows in the simulator that such a reserve is enough, at each moment of the hand-over.
