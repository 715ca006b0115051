# A seat that was being rebuilt copied another wrong seat's memory tables

**How it showed.** Two of three seats had different wrong memory tables, and `verify` outvoted both. One copied the other's wrong row and served it, and then the other copied it back. The next comparison was a tie. The test had passed until an unrelated change moved a message.

**Cause.** Only a copy of the disk tables asked whether its source was known to be wrong. And the first seat obeyed its verdict so soon that the second had heard nothing yet.

**Fix.** A node that is outvoted in a memory table gives no copy. A seat obeys a verdict only once it has applied the note of the disputes. No copy is older than the tables that it replaces, so every source has that note too.

**Cost.** A rebuild begins about a round trip later. If no seat that is right still has the memory tables, a restarted node waits for `verify --trust`.

A read replica had [the same bug](a-replica-copies-an-outvoted-seat.md).

**Test.** `DivergenceTest.twoNodesWithDifferentWrongMemoryTablesAreBothRebuilt`
