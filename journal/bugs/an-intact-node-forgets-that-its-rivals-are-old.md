# After restarts, an intact node gave way to a majority of old copies

**Found by** a review, and then shown in the simulator.

**How it showed.** Two nodes of three ran on [folders that they had left](folders-left-on-the-old-machines.md), and were started a second time. The third had every commit. If it met them only then, or was itself restarted, it gave up its vote as forked.

**Cause.** It knew an old copy only by a boot that the disk did not list. A disk lists only its latest boots, and the verdict was kept only in memory.

**Fix.** A disk is also old if it is known to have flushed an entry at which its history now differs from this node's. That rests on the stored sightings, and no restart of either side changes it.

**Test.** `OldMachinesTest.anIntactNodeKeepsItsVoteThoughEveryNodeStartsAgain`.

**Cost.** None.
