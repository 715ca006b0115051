# A lost seat's last commit was overwritten without notice

**Found by** an independent test of consensus.

**How it showed.** A seat held the only copy of an acknowledged commit, but had not heard that it was committed. It was declared lost. When it returned, the entry was replaced like any uncommitted tail.

**Cause.** A node defended only the entries that it knew to be committed.

**Fix.** Nodes record and report the last entry before each [era](h4-two-histories-share-their-counters.md). A node hears a leader of a later era only after comparing its own log with that (`Crossing`).
With commits beyond it, the node has forked. With other transactions beyond it, the node says so, keeps a copy of both stores, and follows.

Rebuilding such a node was rejected. After a power cut under load, a lost leader usually has a harmless tail, and the cluster may need its vote.

**Test.** `ErasTest.seatsThatWereDeclaredLostReturnWithAnotherHistory` expects kept files on the lost seats, and on no others.

**Cost.** The copy is made of hard links, but takes room as the tables change, until an operator deletes it.
