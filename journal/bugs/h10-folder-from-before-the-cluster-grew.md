# A machine from before the cluster grew serves alone

**Open in part. The rest is [an assumption](../restarted-disks.md#what-no-system-can-fix).**

**Found by** an independent test of consensus. The manual lists it as a limit.

**How it shows.** A cluster grows from one seat to three. The first machine boots from a snapshot of its folder and settings from before, while the others are down. It serves old rows, and acknowledges writes.
When the others returned, it fed them its history, and they gave up their votes as forked.

**Why it cannot be prevented.** Take a second run, in which the cluster never grew, and the machine lost power at the moment of the snapshot. The machine has the same disk and settings in both, and hears nobody.
Nothing that is written during the growth can help, since the snapshot is older. It could only wait for an operator in both runs, that is, after every reboot of every cluster of one seat.
The same holds if all the seats of a larger cluster go back together.

**What is fixed.** If its settings list the new seats, the node [waits for them](h7-folder-of-a-smaller-cluster.md), also [among other old copies](restored-founders-ignore-listed-seats.md). Once it hears any of them, it [gives way](h10-two-histories-meet.md), and the others keep their votes and their commits.
If the two logs are too far apart to be compared, a founder that votes alone still gives way to a fellow voter that it has never seen.

**Tests.** `VouchingTest.aFounderThatServedAloneGivesWayToTheClusterThatGrew`, and `ForksTest`.

**A second reading.** [The argument](../no-fix-arguments-store.md) fell, since the node could wait. `VouchingTest.aFounderFromBeforeTheGrowthDoesNotServeAlone` is expected to fail.
