# A seat with a full disk showed no lag

- **Found by** an independent test of the operator's tools.
- **How it showed.** The manual says to recover from the disk with the least lag. This one had none of 200 acknowledged rows.
- **Cause.** The lag counted entries that were applied, which a node goes on doing in memory.
- **Fix.** It counts those that are both flushed and applied. While the leader's own disk has stalled, the others are measured against the furthest seat.
- **Cost.** None.
- **Test.** `StatusTest.everyNodeShowsTheLagOfASeatWhoseDiskIsFull`.
