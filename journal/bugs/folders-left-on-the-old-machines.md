# Folders that a majority left on its old machines pass for current

**Open.**

**Found by** an independent test of consensus.

**How it shows.** Two nodes of three move to new machines together, and a row is committed. Both are then started on their old machines, which were not rebooted, while the third is cut off.
A balance of 250 reads 100, and a write is acknowledged. When the cut heals, the intact node logs a fork and exits, and the other two go on with 100.
This was seen again after [the fix for histories that meet](h10-two-histories-meet.md).

**Cause.** Each old machine's count of flushes still matches its folder, and neither node saw the other's later boots. They have the same state as if they had only been stopped, as after [a rollback with memory](h10-machine-rolled-back-with-its-memory.md).

**A possible fix, not tried.** A majority that restarts could wait for every seat. No cluster would then restart by itself while one seat is down. Emptying the old folders after a move avoids the bug.

**Test.** `OldMachinesTest.foldersThatAMajorityLeftOnItsOldMachinesLoseNoCommit` is expected to fail.
