# One fast clock makes the next era lower

**Open.** No fix was tried, and it has no test yet.

**Found by** an independent test of consensus, on real processes at 5181495a.

**How it shows.** `seats lost` runs on two nodes, one with its clock a day ahead. The clock is put right, and earlier snapshots are restored. The epoch falls, and a running client gets `unavailable`.

**Likely cause.** Of two clocks, `Peers.wallMillis` takes the faster.
