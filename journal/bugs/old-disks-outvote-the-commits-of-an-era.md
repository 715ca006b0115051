# Old disks outvoted the only disk with the commits of an era

**Found by** checking the argument of [an earlier fix](two-old-disks-leave-the-disk-log-without-a-leader.md), which brought it in. No release had it. It was seen in the simulator, and not tried on real processes.

- **How it showed.** Of three seats, A restarts a few times, and B and C see that. A and B then go back to snapshots in secret, C is declared lost, and five commits are acknowledged in the new era.
  Now B gets its disk from just before the era back, C returns, and all restart. A is intact. In two seeds of four it was rebuilt from the others, and the five commits were gone. In the other two the cluster had no leader.
- **Cause.** B and C remembered starts of A from the history before the era, and refused to record its new one. A took that for proof that it was old, and that its era had never reached a majority.
- **Fix.** A log shows by itself whether its era was established: it then holds a committed entry of that era, or one from a lock manager, which proposes only after the era's first entry has committed.
  A refusal from a disk of an earlier era than that counts as an answer. Such a disk forgets its sightings on entering the era, so nothing that it could have recorded would last.
- **Why the rest of the rule holds.** A refusal that still counts comes from a disk in the last established era of this log, or a later one. That disk saw a start which this one lacks, so this one is a copy.
  Whatever its log holds beyond that era was proposed by no lock manager, and so was acknowledged to nobody.
- **Cost.** One pass over the log's uncommitted end at a start.
- **Test.** `ErasTest.oldDisksDoNotOutvoteTheOnlyOneWithTheCommitsOfAnEra`. All four seeds failed without the fix.

## Two suspicions that were no bugs

- **A node of 0.5.0 keeps a dispute's record that came with a copy.** It does. But a record only withholds tables, its holder asks for a comparison, and every comparison writes the record anew on all disks.
  `DisputeTest.aRecordThatOutlivedItsDisputeGoesByItself` passed with no change.
- **A survivor that is handed the lead for a reset waits needlessly.** Only heavy calls from before the reset wait, and only until a node is spare. One of them may be what ended the majority, so the wait is meant.
