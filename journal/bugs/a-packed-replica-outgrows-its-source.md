# A replica halted when rows came between those that it had packed

**Found by** an independent test of [packing](a-copy-is-larger-than-its-source.md).

**How it showed.** A replica had joined full, ordered tables. New rows between the old ones fitted on the seats, and the replica halted for lack of memory.

**Cause.** Its fuller leaves split where the seats' had room, and only a copy was ever packed.

**Fix.** Any node but the lock manager packs its trees when they pass its memory, before it judges them.

**Cost.** A pass over the leaves at that moment.

**Test.** `FullCopyTest.aPackedReplicaOutlivesRowsThatComeBetweenTheOldOnes`
