# A machine from before the cluster grew serves alone

**Partly fixed. No fix is possible for the rest, while a cluster of one seat restarts by itself.**

**Found by** an independent test of consensus. The manual lists it as a limit.

**How it shows.** A cluster grows from one seat to three. The first machine boots from a snapshot of its folder and settings from before, while the others are down. It serves old rows, and acknowledges writes.
When the others returned, it fed them its history, and they gave up their votes as forked.

**Why it cannot be prevented.** Take a second run, in which the cluster never grew, and the machine lost power at the moment of the snapshot. The machine has the same disk and settings in both, and hears nobody.
Nothing that is written during the growth can help, since the snapshot is older. It could only wait for an operator in both runs, that is, after every reboot of every cluster of one seat.
The same holds if all the seats of a larger cluster go back together.

**What is fixed.** If its settings list the new seats, the node [waits for them](h7-folder-of-a-smaller-cluster.md). A founder that votes alone, and meets a fellow voter that it has never seen, knows that its folder is from before the growth.
If it has been serving, it exits, since its memory tables belong to the other history too. At its next start it has forked, and is rebuilt with its files kept. The others keep their votes and their commits.

**What is left.** That does not cover a snapshot from after the new nodes were started, or a cluster that was founded with several seats. A node that restarted several times alone may also spread its roster before it exits.

**Tests.** `VouchingTest.aFounderThatServedAloneGivesWayToTheClusterThatGrew`. `aFounderFromBeforeTheGrowthDoesNotServeAlone` is expected to fail.
