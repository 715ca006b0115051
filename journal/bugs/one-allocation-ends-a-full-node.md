# One allocation ended a node whose counts were full

- **Found by** a review of [the heap's guards](n-one-call-takes-a-majority.md), and then shown on a real node.
- **How it showed.** A Java agent kept 150 MiB of a node's heap, about what full counts take, and the callers of `HeavyCrowdTest` came. The node ran out of heap in both of two runs.
- **Cause.** The guards looked once in 16 steps, and let things pass while 24 MiB were free, 8 of them in a survivor space. But a result of 15 rows grows by single allocations of up to 20 MiB. A frame or an HTTP body was allocated whole before anything could refuse it.
  A heap dump also showed the last disk commit, of 14 MiB, kept on every node by a reused key in `DiskRows`.
- **Fix.** Large allocations for a caller ask first. A run asks at each half mebibyte whether its buffer could grow, and is refused if not. A frame, an HTTP body and a reply from another node wait unread. The margin is 48 MiB, and the key lets go.
- **Cost.** Large calls are refused with 16 MiB more free than before. On a heap that stays nearly full, as an embedded node's can, a large frame holds up its connection, where it was refused.
- **Tests.** `HeapGuardsTest.aRunStopsBeforeItsResultOutgrowsTheFreeHeap` and `aLargeFrameIsNotReadUntilTheHeapCanHoldIt`, and `DiskRowsTest.aPublishedCommitLeavesTheHeap`.

| with 150 to 165 MiB kept | runs of 20 s in which a node ended |
| --- | --- |
| Before | 2 of 2 |
| Asking first, with the old margin | 1 of 6 |
| And a margin of 48 MiB | 0 of 4, one of them with three nodes |

## What is left

The bound is measured, not proved: several threads can be promised the same free room, and a follower cannot refuse what has committed. A collection left up to 284 MiB of 304 in those runs.
The lock manager spent about 16 s of each run in full collections, against 11 s with nothing kept, and hardly any request of 15 MB succeeded. No test is expected to fail, since that depends on the machine's speed.
`./build -Dquick -pl cli -am test -Dtest=HeavyCrowdTest` sends that crowd. To show the collections, its node also needs an agent that keeps 150 MiB, which is not in the project.
