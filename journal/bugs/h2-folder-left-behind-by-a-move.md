# A folder that a move left behind passed for current

**Found by** an independent test of repairs.

**How it showed.** The folders were copied to another volume and used there. Two nodes were later started at the old paths, on machines that had not rebooted, and served an old row.

**Cause.** The count of flushes is kept for each path, and the count at the old path still matched the old folder.

**Fix.** `Tally` also reads the machine's counts for other paths. One that shows a later state of the same disk makes this folder an old copy.
A second test found that an empty disk at the new path overwrote that evidence. So a count notes the last five disks that came to its path from elsewhere. Disks that began there need no note. Once it counts another disk, those are in doubt at any other path. At first it named the last disk of either kind, and two replacements lost the evidence. A filter of 64 bits was tried, and would put sound disks in doubt on a machine with many counts.

At first a copy at a new path was also barred by the counts of folders that had been deleted, so a sample folder opened only once on a machine. It is now checked as after a reboot.

**Tests.** `VouchingTest.foldersThatWereLeftBehindByAMoveAreOld`, `foldersThatAMoveLeftBehindWaitEvenIfTheMovedOnesWereReplaced`, `FlushCountFileTest.isShownToTheMachinesOtherFolders`.

**Cost.** Running a copy of a folder on the same machine makes the original an old copy there, until the next reboot.
