# A routine comparison ended the heir's warm-up

**Found by** a failover under 5,000 clients on busy nodes, before any release had it.

**How it showed.** The heir logged "The warm-up failed", since two of its toy nodes had gone silent. It then took over with cold code.

**Cause.** A new lock manager compares the disk tables after ten seconds, and so did the toy cluster's. Its store in memory could take no snapshot, so each toy node stopped. The tests' drills were all shorter than that.

**Fix.** `ScratchStore` takes snapshots.

**Test.** `StartupWarmupTest.aToyClusterOutlastsItsRoutineWork` runs the toy cluster for a quarter of an hour of its own clock.

**Cost.** Nothing.
