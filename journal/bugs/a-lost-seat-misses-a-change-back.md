# A lost seat never rejoined if the seats had changed back to the first ones

**Found by** an independent test of the operator's commands, on real processes at 4bee7854.

**How it showed.** A seat was added, n3 went down, and the seat was removed again. The cluster went on with `seats lost n3`. Started on its intact folder, n3 took the others for another history, and waited for good.

**Cause.** A roster with the first seats passed for one from [before every change](restored-founder-overrules-the-majority.md), even if its lineage marked a later one.

**Fix.** That rule no longer applies to a history whose last change of seats is marked, and is no earlier than the other's.

**Test.** `OldMachinesTest.aLostSeatRejoinsThoughTheSeatsChangedBackToTheFirstOnes`.

**Cost.** None.

**Limit.** Changes below feature level 4 have no marks. A seat that misses both such a change back and the upgrade cannot tell the cluster from restored founders, and must be started on an empty folder.
