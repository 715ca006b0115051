# A `seats lost` that failed later reset a healthy cluster

**Found by** a review, and by an independent test of repairs.

**How it showed.** A node with an old disk, or one that had rebooted, was told that seats were lost, and stored the first term of an era. Nothing was elected, so the command failed. When the node was heard again, its term spread, and a cluster that had never lost its majority emptied its memory tables.
That took only one node: it would also go on when told that all the others were lost.

**Cause.** A disk began an era without asking whether the seats that were left could elect anyone. Raft takes any higher term.

**Fix.**

- A declaration or `--disk-restored` counts only if the disks that answer could elect the newest log. A barred disk also waits while any of them keeps up with a leader.
- An era that has no entry yet is ignored by nodes that have a leader, or enough current disks to elect one.
- A disk that is left with such a term cannot take it back. It is rebuilt once it hears that leader's majority.

**Tests.** In `RestoredFoldersTest`: `aMinorityThatIsToldToGoOnLeavesTheMajorityAlone`, `noEraBeginsWhileOtherSeatsFollowOneThatWasDeclaredLost` and `anEraThatNobodyHeardOfDoesNotResetTheClusterLater`. The first was also run on real processes.

**Cost.** That one rebuild.

**A limit.** An order that ran out of time may still take effect, if its era reaches the other seats before they have a majority of their own. That is the wait which it was given to end.
Such an order therefore ends as `unknown_outcome`, and so does a change of seats that has begun.

**Why no timeout can withdraw it.** Say that the era's first messages have been sent, and their node is then cut off. In one run they arrived, and a majority is serving the era. In another they are still on their way. The node sees the same in both, so it can answer neither "done" nor "not applied", and the receivers cannot tell that it has given up.
A deadline in the messages would need clocks that agree, which an era must not assume. So the outcome is unknown, as that of any write can be. What the receivers can do, they do: they ignore the era if they have a majority without it.

`RestoredFoldersTest.anOrderOfUnknownOutcomeMayStillTakeEffectAndLosesNothingOnDisk` holds the cluster to what [the manual](../../docs/repairs.md#a-wait-for-seats) says of it.

**A second reading.** [The argument](../no-fix-arguments-store.md) stands. `RestoredFoldersTest.anOrderThatRanOutOfTimeEmptiesNoMemoryTableLater` is expected to fail.
