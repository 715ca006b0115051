# Rebooted followers deposed a working leader

**Found by** the fault runner, after a power cut of five machines.

**How it showed.** Each machine that came back while another was still absent caused an election.

**Cause.** A disk in doubt may have forgotten a vote that an unheard candidate still holds. To make that vote useless it moved all witnesses on to a new term.

**Fix.** If the node hears a leader, it notes where that leader's log ends, and waits until its witnesses have stored the next entry in the leader's term. The leader appends an empty one if it has no other.
A candidate from before the reboot lacks that entry, so no witness will vote for it, and the witnesses overlap every majority. Their term also shows that no later leader exists.
The new term remains for a node that hears no leader, or whose witnesses do not get the entry within 4.8 s.

An idea that fails: only abstaining in the next term. The node would still acknowledge entries of this term, which its forgotten vote had promised not to do.

**Tests.** `VouchingTest.machinesThatReturnOneByOneDeposeNoLeader`, and `aWitnessCountsOnlyOnceItHoldsAnEntryFromAfterTheReboot` for the safety rule.

**Cost.** A rebooted node that hears everyone but the leader joins after 1.6 s, not 0.4 s.
