# Disks went back under live memory tables

**Found by** an independent test of repairs.

**How it showed.** Two of three folders were put back one at a time, so that the memory log never lost its majority. Every node was ready, and no disk row could be read.

**Cause.** Only the loss of that majority caused a reset. The memory tables had published disk commits that no disk held any more.

**Fix.** An [era](h4-two-histories-share-their-counters.md) always begins with a reset, and no node is ready before it.

**Test.** `ErasTest.disksThatGoBackOneAtATimeResetTheMemoryTables`.
