# Two histories that met were mixed, or stopped every node

**Found by** scripted seeds, in a review of what happens after [a rollback](h10-machine-rolled-back-with-its-memory.md), or after [a founder has served alone](h10-folder-from-before-the-cluster-grew.md).

**How it showed.** Of 40 rollbacks, 12 ended with all three nodes forked, with different tables, or with no answers. Of 40 founders, 6 ended well. The rest lost their writes without notice, took the votes or the roster of the intact nodes, or crashed.

**Cause.** Only Raft compared the two logs, and only by terms. Both histories count on from the same term, so either may be ahead, or both alike. Gossip spread the roster with the higher revision, and each side's memory of the disks exposed the other's.

**Fix.** A history that goes on from restarted nodes begins with a reset, and a cluster grows by a change of seats. Both are amendments of the roster, and name random process ids.

- From feature level 4 the tables keep the index and a hash of [each amendment](distant-forks-go-unnoticed.md) (`Lineage`). Beacons carry them until both nodes follow a leader and hear each other.
- Two lists that differ where both are committed prove a fork. Such a peer counts as one of another cluster, so its roster, its sightings and its Raft messages are ignored.
- `Rivals` says which side gives way. With the same seats it is the one without a working majority. Its disks may be intact, but two intact disks with contradicting commits cannot both keep their votes.
- A node takes a roster by gossip only from one whose own tables hold it. Otherwise a node with an empty disk could carry one side's roster to the other, as it did in one scripted seed of 700.
  `OldMachinesTest.aNodeWithAnEmptyDiskCarriesNoConfigFromOneHistoryToTheOther` shows it.
- A node that gives way forgets its sightings, and never takes the roster from its own disk again. If its process has that roster, it exits.

**Tests.** `ForksTest`, with 12 seeds of each kind. 17 of the 24 failed before, and 150 of each passed once with the fix.

**Cost.** Up to about 250 bytes in the beacons of nodes that are catching up.

**What cannot be noticed.** A holder that never learned that its last entry was committed has just the disk of a node whose entry reached nobody, and Raft must drop that.

**What is not noticed by this.** These are left to Raft's terms and to the checksums.

- A machine that is rolled back with its running process, since no reset follows.
- Histories that parted below level 4, or over 31 amendments before the upgrade to 0.7.0.
- Rarely, a node that gave way, was restarted within milliseconds and has emptied its disk takes the roster from another of its old side. It needs another restart.

A read replica of the losing side [exits and says why](a-replica-mixes-two-histories.md).

**A second reading.** [The argument](../no-fix-arguments-store.md) stands for the commits that a rolled-back process loses, but the fork could be noticed. `RolledBackLeaderTest` is expected to fail.

**Tried in vain.** A follower compared each entry that it was sent again with its own, which needs no new format. The test still failed: the leader probes with an empty append, the holder's position matches, and the entry is never sent again.
A hash of the entry at that position, in the probe, would be enough while both still hold it. It changes a message of both logs, and a false alarm would cost an intact seat its vote. It was not built, since it saves no commit.
