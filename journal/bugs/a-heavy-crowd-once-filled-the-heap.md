# A crowd of large requests once filled a node's heap

**Open.** Found by `HeavyCrowdTest`, in a run of all the tests.

**How it shows.** The node, which has 32 MiB less heap than is shipped, logged that its disk log had committed nothing for 926 ms. It then ran out of heap. The same node code had passed the run before.

**Cause.** Not known. [Turns for contended rows](a-busy-row-starves-behind-other-writes.md) let more disk commits be on their way at once, which may matter when the disk is slow.

**Test.** `HeavyCrowdTest`, only by chance. It is unchanged.
