# One fast clock made the next era lower

**Fixed, unless every machine that knew the first era has rebooted or is away.**

**Found by** an independent test of consensus.

**How it showed.** `seats lost` ran on two nodes, one with its clock a day ahead. The clock was put right, and earlier snapshots were restored. The epoch fell, and a running client got `unavailable`.

**Cause.** Of two clocks, `Peers.wallMillis` takes the faster, and the restored folders knew nothing of that era.

**Fix.** The count of flushes in `/dev/shm` also keeps the highest epoch that its node has known. Nodes without a lock manager report it, and an era or a restore begins above all that it hears.

**Tests.** `ErasTest.oneMachineThatStayedUpRemembersTheEraOfAFastClock`, which was also run on real processes. `theEpochRisesPastTheEraOfAFastClockThoughEveryMachineRebooted` is expected to fail.

**Cost.** The count has room for four disks that came to its path, where it had five.

**Why the rest stays.** Two nodes whose clocks say t and t + d cannot tell which is right. If the first is, an era above t outranks one that right clocks begin a moment later. If the second is, an era below t + d ranks under one that right clocks began a moment before.
No number serves both, so taking the slower clock only moves the bug. The nodes could wait until their clocks agree, but a cluster must come back whatever its clocks say.
