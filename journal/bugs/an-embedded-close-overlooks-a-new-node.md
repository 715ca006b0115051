# An embedded `close()` overlooked a node that had just been started

**Found by** an independent test of the clients, in 10 of 10 rounds.

**How it showed.** One thread closed n1 and n2, started n1, and closed n3. A node was open throughout, and yet the memory tables were emptied.

**Cause.** `start` returns before the others have heard the new process. They knew only that the old n1 had ended, so they took every running node to be stopping, and went together.

**Fix.** An embedded node also asks which seats are open in its own JVM, and does not go with all the others while one is.

**Test.** `TwinlogServerTest.theLastOldNodeWaitsForOneThatHasJustBeenStarted`.

**The fix's own bug.** An independent test reversed the names. Two closed nodes then wanted one turn, the earlier name took it, and the `start` of the other waited for ever.
A node now asks for its turn only after those that lingered before it. `TwinlogServerTest.closedNodesGoInTheOrderOfTheirClosesWhateverTheirNames` shows it.

**Cost.** Such a `close()` waits for the new node to rejoin, or returns after 2 s and leaves its node serving.
A `start` at that node's address waits until it is spare, [unless that takes another start](embedded-starts-out-of-order-hang.md).

A node in another process is known only once it is heard. So wait until it is ready before you stop the next, as a rolling restart does.
