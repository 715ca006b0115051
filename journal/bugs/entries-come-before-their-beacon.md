# The wrong side called itself forked when entries came before their beacon

**Found by** an independent test of consensus.

**How it showed.** A leader was paused, and [another history](h10-machine-rolled-back-with-its-memory.md) elected one in the same term. When the first woke, nodes of the working majority sometimes said that two nodes lead in one term, and called themselves forked. Nothing committed until `recover`.
An intact node that met [a majority of old copies](folders-left-on-the-old-machines.md) could lose its vote in the same way.

**Cause.** Raft messages of another history are dropped only once a beacon has shown its lineage. An append that came first halted the receiver, which then marked itself whichever side it was on.

**Fix.** A member that halts waits for the sender's next beacon. It marks the fork only if the lineages show nothing. If they differ, or no answer comes in 1.6 s, it starts again with its log unchanged, and `Rivals` decides.

**Tests.** `ForksTest.theMajorityGoesOnThoughAnotherLeadersEntriesComeBeforeItsBeacon`, and seed 23 of `OldMachinesTest.anIntactNodeKeepsItsVoteAgainstAMajorityOfOldCopies`.

**Cost.** The halted node takes no part until then, and its side may need an election.
