# `seats lost` emptied the memory tables of a majority that was up

**Found by** seed 313397000019970 of 0c743ac8, the only failure in over 50,000.

**How it showed.** One of five seats had lost power, and was declared lost. Two others had restarted in turn, and their disks were not yet confirmed. A cut had left the memory log without a leader, though a majority was up throughout.
When the cut healed, the cluster began an era, which emptied the memory tables.

**Cause.** A disk that goes on by the operator's word begins an era, unless the memory log has survived. The test for that was whether any node knew a memory leader. Just after a cut, the disks could answer each other before the memory log had held its election.

**Fix.** No era begins either if a majority answers that it is up (`RecoveryQuorum.majorityIsUp`). That majority is about to elect a leader, so the node decides as it would have a moment later.

**Test.** `RestartedDisksTest.aDeclarationKeepsTheMemoryTablesOfAMajorityThatHasYetToElectALeader`. It is a race: two of its twenty seeds failed without the fix.

**Cost.** None.
