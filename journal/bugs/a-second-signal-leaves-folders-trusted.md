# A stop that was forced by a second signal left a majority of folders trusted

**Found by** an independent test of planned stops, on real processes at b256ce1f. A review found the two other ways.

**How it showed.** Of three nodes, one was stopped, and the next by a second signal. All then committed on new machines. Started on the folders that they had left, the first two read a balance of 100 where it was 250, and acknowledged a write.

**Cause.** A node [parked its count](folders-left-on-the-old-machines.md) only if `StopGuard` let it go and knew the majority to be lost. There were three ways round that:

- A second signal did not ask the guard.
- A node that was not yet up again went at once, and took silent seats for running.
- A doubt that ended between the parking and the exit vouched for the disk again.

**The fix of 0.5.0, which was not enough.** A node parked unless it had been shown to be spare. So that a forced restart beside a dead seat did not wait, the nodes that had outlived it could end its doubt.
But if the moved folders had gone on by declaring those nodes lost, they knew nothing of that, and confirmed the folder that was left.

**Fix.** Since 0.6.0 [a restarted process never vouches for its disk](../restarted-disks.md), however it was stopped. Parking and its shortcut are gone.

**Tests.** In `OldMachinesTest`: `foldersThatWereLeftAfterASecondSignalWaitToo`, `aDoubtThatEndsWhileTheNodeStopsLeavesItsFolderUntrusted` and `aNodeThatWasDeclaredLostDoesNotConfirmTheFolderThatWasLeft`.

**Cost.** A forced restart in a bare majority waits for the other seats, unless the nodes have `--trust-disks`.
