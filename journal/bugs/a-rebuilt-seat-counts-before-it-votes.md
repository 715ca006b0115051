# A second wrong disk was given up before the first rebuilt seat was ready

**How it showed.** With two wrong seats of three, the second gave up its disk 4 ms after the first was proposed as a voter again. Neither was ready.

**Cause.** All wrong seats are rebuilt at once if the right ones are a majority. A seat that had just been rebuilt counted as right even while it did not vote.

**Fix.** Only right seats that report themselves as voters of the disk log count. It can cost one more comparison. Making `mayLoseOne` stricter changed nothing, since this path does not ask it.

**Test.** `DivergenceTest.disksAreGivenUpOneAtATimeIfThoseThatAreRightAreNoMajority` failed without the fix, by the chance of its timing. A script that aimed at the window passed either way, and was not kept.

**Suspected, and not reproduced.** A seat's status says `voter` while the joint configuration is still uncommitted, and `MarkWriter.record` waits for no disk commit if the disputes are unchanged. Together these could let a second wrong seat give up a disk that the outgoing majority needs, and stall the disk log.
48 variants of the test with slow disks did not show it. Counting only settled voters would probably close the gap.
