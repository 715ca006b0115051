# A wrong disk row was served and copied until somebody ran `verify`

- **Found by** a review.
- **How it showed.** Faulty memory changes a stored row before its block's checksum is made. The node served it, and gave it to every disk that copied from it.
- **Cause.** Only a doubt or an operator began a comparison of the disk tables, and such a row raises no doubt.
- **Fix.** [Routine comparisons](../routine-comparisons.md), after each copy and all the time. That entry has their cost.
- **Tests.** In `DisputeTest`: `aWrongDiskRowIsServedOnlyUntilTheNextRoutineComparison` and `aCopyOfAWrongDiskIsFoundUnasked`.
- **A limit**, which [the manual](../../docs/consensus.md#divergence) states. The row is served until the next comparison. A checksum in each row would only make the window shorter, since the bit can flip before that one is made too.
  The node then has just the state of one that was given that value. Only another node can tell, so every read would have to ask a majority. A stale read asks nobody, and an answer that has been given cannot be taken back. Watches and mirrors [get a gap](a-mirror-keeps-a-wrong-row.md).

**Memtables.** A row could lie in one for hours with no checksum. It now has one there, so a flip is met as a bad block is. That costs four bytes a key, and `FaultyMemoryTest` shows it. A flip on the heap, or on the way into the store or a file, is still served.

**A second reading.** [The argument](../no-fix-arguments-store.md) fell, so this is an open bug. `DisputeTest.aWrongDiskRowIsNeverServed` is expected to fail.
