# A folder from before its disk was replaced passed for rebooted

**Found by** an independent test of consensus.

**How it showed.** Four of five disks were replaced, and the old ones were later put back with no reboot. They went on without the fifth node, and lost its commits.

**Cause.** `Tally.judge` took a count with another disk's id for no count at all.

**Fix.** The count names its cluster. If another disk of the same cluster has flushed anything in this place, the folder is old. An empty folder that was started by mistake, or one of another cluster, proves nothing.

**Test.** `VouchingTest.foldersFromBeforeTheDisksWereReplacedAreOld`.

**Cost.** 0.4.0 cannot read the longer count, so going back to it is checked like a reboot.
