# Below feature level 5, disks that differed went on serving

- **How it showed.** At level 4, `verify` reported a wrong disk row, and every seat went on serving what it had. A node of this release also gave up its disk on the word of a lock manager of 0.5.0, which lets a copy vote with its source.
- **Cause.** [Disputes](../disputes.md), origins and appeals used a log entry, a key and messages that 0.5.0 refuses, so they waited for level 5.
- **Fix.** They now work at every level, in forms that 0.5.0 passes over:

  | what | form |
  | --- | --- |
  | The record in the disk log | Extra bytes after a plain mark |
  | The record in the table store | A key outside the range that 0.5.0 loads |
  | Origins | Extra bytes after an answer. Findings carry them only if the lock manager's steps ask |
  | An appeal | A verdict on a comparison that does not exist |

  A node of 0.5.0 tells no origin, so it counts as a copy. It also stores no record, so a new lock manager starts from the note in memory as well as from its disk, and a node whose record the note lacks appeals.
  A verdict from 0.5.0 only marks the tables as suspect, and the node withholds them until a lock manager of this release has compared them.
  The seats hold such a verdict against the disk's id for good, so the disk keeps its content and rejoins under a new id.
- **Cost.** While two seats run 0.5.0, or one does and another is wrong, a difference that `verify` finds is a tie, and needs `--trust`. Every full comparison writes one more small entry.
- **Tests.** `DisputeBelowLevel5Test` runs all of `DisputeTest` at level 4, with the cases above. Of its 24, 22 failed before. On real processes beside 0.5.0, a wrong seat withheld its row through an old verdict, a restart and a downgrade of another seat. `--trust` repaired it, and all three went back to 0.5.0 in the same epoch.
- **What lost.** A flag that each node keeps for itself needs no record, but the wrong majority and the replicas would go on serving. A pardon stored beside the old id would have left the other seats unable to tell an old copy of that disk.
- **What is left.** A node of 0.5.0 serves a table that waits, and gives up its own tables when most seats differ from it.

Since 0.8.0 no cluster runs below feature level 6. This code and its tests are gone.
