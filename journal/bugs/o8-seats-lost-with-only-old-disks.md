# `seats lost` failed if every running disk was old

**Found by** an independent test of consensus.

**How it showed.** Two of three folders, whose tables were never flushed, were put back with `--disk-restored`, and the third was gone. The advised `seats lost` exited with 4 after a minute.

**Cause.** A barred disk never applies its log, so the node knew of no epoch and told clients no cluster id. They took it for unfounded, and sent it nothing.

**Fix.** A node also tells the id if its disk holds an entry. Only a leader appends one, so the charter is then on a majority of the disks.

**Test.** `RestoredFoldersTest.anOldDiskWhoseTablesHoldNoEpochTakesOrdersFromAClient`. The command itself was run on real processes.
