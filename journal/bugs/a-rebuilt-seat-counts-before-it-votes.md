# A second wrong disk was given up before the first rebuilt seat was ready

**How it showed.** With two wrong seats of three, the second gave up its disk 4 ms after the first was proposed as a voter again. Neither was ready.

**Cause.** All wrong seats are rebuilt at once if the right ones are a majority. A seat that had just been rebuilt counted as right even while it did not vote.

**Fix.** Only right seats that report themselves as voters of the disk log count. It can cost one more comparison. Making `mayLoseOne` stricter changed nothing, since this path does not ask it.

**Test.** `DivergenceTest.disksAreGivenUpOneAtATimeIfThoseThatAreRightAreNoMajority` failed without the fix, by the chance of its timing. A script that aimed at the window passed either way, and was not kept.
