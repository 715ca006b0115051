# A slow disk gave a gap at a planned switch

**Fixed**, before its release. **Found by** an independent test: 5 of 6 switches with flushes of 500 to 700 ms gave a `Gap` to a watch that had every change, and none of 8 with up to 300 ms.

**Cause.** A fenced primary paused for 250 ms before its reset. That is a time and not a state, so the reset moved commits that were still unsettled, and the standby knew them only by a bound.

**Fix.** The 250 ms begin once the log is applied and no commit is unsettled. Once the disk log has stood still for 5 s, or after a minute, the fence holds anyway, and a watch may then get a gap, as at any reset.

**Cost.** A switch away from slow disks takes a few flushes longer.

**Test.** `SlowFenceTest`. Two of its six seeds failed before. On real nodes, none of 6 switches at 500 to 700 ms now gave a gap.
