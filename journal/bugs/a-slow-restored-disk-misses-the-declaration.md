# A slow restored disk waited for ever for a seat that had been declared lost

**How it showed.** In the simulator, several disks were restored and one seat was declared lost. The command succeeded and the cluster served, but the restored node with the slowest disk never became ready. No data was lost.

**Cause.** A disk that is known to be old could get its floor only from every seat. A declaration stands in for a seat, but it ends once the cluster serves. A disk that was still flushing its new boot then had missed it.

**Fix.** Once sound disks have a leader and a majority without it, such a disk may take its floor from the leader's marker. Any restarted disk does that, and the argument for it already allows for an old copy. Rebuilding the disk would also have ended the wait, at the cost of a whole copy.

**Cost.** One empty entry in the disk log.

**Test.** `RestartedDisksTest.aSlowRestoredDiskJoinsAfterTheDeclarationHasEnded`. Four of its eight cases hung without the fix.
