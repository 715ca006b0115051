# A crowd of large requests once filled a node's heap

**Open.** Found by `HeavyCrowdTest`, in a run of all the tests.

**How it shows.** The node, which has 32 MiB less heap than is shipped, logged that its disk log had committed nothing for 926 ms. It then ran out of heap. The same node code had passed the run before.

**Cause.** Not known, and older than 0.7.0. With eight copies of the test side by side on 32 cores, 0.6.0 ran out of heap in one run of four, also after a stall of its disk log. This release passed its four. The most that a full collection left was 208 to 260 MiB for 0.6.0, and 225 to 247 for this release.

**Test.** `HeavyCrowdTest`, only by chance. It is unchanged.
