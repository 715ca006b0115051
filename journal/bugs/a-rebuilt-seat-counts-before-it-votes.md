# A second wrong disk was given up before the first rebuilt seat was ready

**How it showed.** With two wrong seats of three, the second gave up its disk 4 ms after the first was proposed as a voter again. Neither was ready.

**Cause.** All wrong seats are rebuilt at once if the right ones are a majority. A seat that had just been rebuilt counted as right even while it did not vote.

**Fix.** Only right seats that report themselves as voters of the disk log count. It can cost one more comparison. Making `mayLoseOne` stricter changed nothing, since this path does not ask it.

**Test.** `DivergenceTest.disksAreGivenUpOneAtATimeIfThoseThatAreRightAreNoMajority` failed without the fix, by the chance of its timing. A script that aimed at the window passed either way, and was not kept.

## A new disk counted while its vote still needed the old majority

**How it showed.** In the simulator, one seat of three got a new disk while another took 700 ms for each flush. `mayLoseOne` became true, the slow node was switched off, and the disk log had no leader until it came back.
A planned stop did the same by itself. No data was lost. The gap had been suspected from reading the code, but 48 variants of the test above had not shown it.

**Cause.** A seat was a `voter` as soon as its log held the joint configuration. The outgoing half of that still names the seat's old disk, so it needs both other seats.
A planned stop did not ask for a vote in the disk log at all, only for a confirmed disk, and a new disk is confirmed at once.

**Fix.** A disk counts only if no half of its configuration has another disk for its seat (`DiskReport.votesFor`). The status, `mayLoseOne`, `mayLoseRack`, planned stops and the choice of seats to rebuild all go by that.

**Cost.** A new disk shows as a `learner` for one more commit.

**Tests.** `StatusTest.aNewDiskIsNoSpareWhileItsVoteNeedsTheOldMajority` failed in one case of three without the fix, and `PlannedStopTest.aStopWaitsUntilANewDiskHasItsVote` in two of five.
