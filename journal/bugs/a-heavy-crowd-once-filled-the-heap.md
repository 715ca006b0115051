# A crowd of large requests once filled a node's heap

**Found by** `HeavyCrowdTest`, in a run of all the tests. 0.6.0 has the bug too.

**How it showed.** The node, which has 32 MiB less heap than is shipped, logged that its disk log had committed nothing for 926 ms. It then ran out of heap.

**Cause.** A heap dump of a smaller node showed the crowd's largest disk commit, of 28 MiB, being applied while another large call ran. The commit was there four times, and its outcome was about to be copied.

- One copy was no longer needed. Each `RocksStore` kept its last group of batches until its next write.
- The others are made after the commit point, and nothing kept room for them. The guard refused calls only once under 24 MiB were free. During a stall of the disk log, other calls took the room.

**Fix.** A store lets go of a batch once it is written. A large call begins only if the heap really has room for the copies of the commits in the disk log. One that writes or answers 2 MiB ends only if its own copies fit too.

With five of the crowd's kinds, in one run each, a full collection left at most 235 MiB of 288 before, and 188 after. The old code ran out with a heap of 240 MiB. The new lasted with 224.

**Cost.** Under such a crowd, more large calls get `overloaded`.

**Tests.** `RocksStoreTest.aBatchLeavesTheHeapOnceItIsWritten` and `HeapGuardsTest.aLargeCommitIsRefusedUnlessItsCopiesFitBesideThoseOfAStalledDiskLog`. `HeavyCrowdTest` is unchanged.
