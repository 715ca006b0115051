# A slow disk gave a gap at a planned switch

**Fixed**, before its release. **Found by** an independent test: 5 of 6 switches with flushes of 500 to 700 ms gave a `Gap` to a watch that had every change, and none of 8 with up to 300 ms.

**Cause.** A fenced primary paused for 250 ms before its reset. That is a time and not a state, so the reset moved commits that were still unsettled, and the standby knew them only by a bound.

**Fix.** The 250 ms begin once the log is applied and no commit is unsettled.
At first the fence held anyway after a stall of 5 s, and watches then got a gap. That limit gained nothing, since the reset must be stored by the same disks. It is gone, and only the loss of the memory tables ends the wait.

**Cost.** A switch away from slow disks takes a few flushes longer.

**Test.** `SlowFenceTest`. Two of its six seeds failed before. It also stalls the disks for 8 and 30 s. On real nodes, none of 6 switches at 500 to 700 ms now gave a gap.
