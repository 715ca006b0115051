# A founder that served alone kept its memory tables

**Found by** an independent test of consensus.

**How it showed.** [A founder from before the growth](h10-folder-from-before-the-cluster-grew.md) was cut off, and wrote a memory row alone. After the cut healed, its disk was rebuilt, but its process stayed and was never ready. At the cluster's next reset, the row appeared on every node.

**Cause.** Raft found the fork first, so the exit that ends the other history's memory tables never came. The next epoch had the number of the founder's own, so it kept them.

**Fix.** That for [histories that meet](h10-two-histories-meet.md): the founder now exits even then. The bug was a race. With the fix, four runs of four on real processes ended well.

**Test.** `OldMachinesTest.theMemoryRowsOfAFounderThatServedAloneDoNotOutliveTheNextReset`. Of 20 seeds at 5181495a, 8 left the founder unready, and the rest exited in other words than the test expects. All 20 passed with the fix. The test keeps six, of which 1, 3 and 6 showed the bug.
