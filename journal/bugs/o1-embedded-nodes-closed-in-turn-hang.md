# A program that closed its embedded nodes in turn hung

**Found by** a review against the manual of 0.4.0.

**How it showed.** With three nodes in one JVM, the second `close()` never returned. In 0.4.0 it returned after 8 s.

**Cause.** [A planned stop waits](o1-planned-stop-loses-the-memory-tables.md) until the node is spare or all are told to stop. The thread that would tell the third node was the one that waited.

**Fix.** The node still waits, but its caller need not. After 2 s `close()` returns if every running seat is in this JVM, and the open ones are no majority. The node serves on. The last `close()` waits for all, and a `start` at the same address waits for the node that is there.

A time limit for such nodes was rejected. A program that restarts one node while another is away would lose the memory tables, as it did in 0.4.0.

**Test.** `TwinlogServerTest.nodesCanBeClosedInTurnAndKeepTheMemoryTablesUntilTheLast`. A program of its own also closed clusters of two to five nodes, with and without a `kill()` of the first or the last.

**Cost.** Such a node has not ended when its `close()` returns. Three uses of 0.4.0 stay changed, because each asks for the loss that the wait prevents, and the changelog names `kill()` for them: closing a majority to cause an outage or a reset, restarting a node while the cluster cannot spare it, and stopping nodes of separate JVMs in turn.
