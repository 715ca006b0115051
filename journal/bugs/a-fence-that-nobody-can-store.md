# A restarted node deposed a leader that nobody could replace

**Found by** an independent test of the operator's tools.

**How it showed.** One seat of five was down, and a disk filled just as another node restarted. Six seconds later memory writes stopped, until the end of the test.

**Cause.** The restarted disk asked for a new term, counting on the full disk to store it. That one never did, so the restarted disk never got its vote.

**Fix.** Only disks that take writes count towards a fence (`RecoveryQuorum.canFence`).

**Cost.** None.

**Test.** `FillingDisksTest.aRestartedNodeDeposesNoLeaderWhileAWitnessCannotFlush`.
