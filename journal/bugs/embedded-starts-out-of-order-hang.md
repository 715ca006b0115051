# An embedded `start` waited for ever if nodes were started in another order than they were closed in

**Found by** an independent test of the clients.

**How it showed.** One thread closed n1 and n2, started n1, closed n3, and started n3. That call never returned. Neither does a start of n2 right after the first two closes.

**Cause.** A closed node that the rest cannot spare [serves on](o1-embedded-nodes-closed-in-turn-hang.md), and a `start` at its address waited for it. It could go only once another seat was back, and the thread that would start that seat was the one that waited.

**Fix.** The old node still waits, but the caller need not. If the JVM's other nodes have been no majority for 2 s, `start` returns, and the new node begins once the address is free. It counts as open meanwhile, so the closed nodes do not go together.

Ending the old node would empty the memory tables. An error would refuse a program that ran on 0.4.0.

**Test.** `TwinlogServerTest`: `nodesCanBeStartedInAnotherOrderThanTheyWereClosedIn` and `aKillOfANodeThatWaitsForItsAddressEndsTheClosedOneThere`. A program of its own also ran ten orders with three and five nodes. Every call returned, and the rows stayed unless all were closed or a majority was killed.

**Cost.** Such a node does not yet listen when `start` returns, and a failure to begin comes through `ended()`. A program that uses it before it starts another seat gets an error that says so.
