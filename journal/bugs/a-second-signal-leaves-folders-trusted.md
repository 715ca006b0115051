# A stop that was forced by a second signal left a majority of folders trusted

**Found by** an independent test of planned stops, on real processes at b256ce1f. A review found the two other ways.

**How it showed.** Of three nodes, one was stopped, and the next by a second signal. All then committed on new machines. Started on the folders that they had left, the first two read a balance of 100 where it was 250, and acknowledged a write.

**Cause.** A node [parked its count](folders-left-on-the-old-machines.md) only if `StopGuard` let it go and knew the majority to be lost. There were three ways round that:

- A second signal did not ask the guard.
- A node that was not yet up again went at once, and took silent seats for running.
- A doubt that ended between the parking and the exit vouched for the disk again.

**Fix.** A node parks unless it has been shown to be spare, and stays parked until its process ends. The last node of any majority to stop cannot be shown that.

That alone would make a forced restart beside a dead seat wait for that seat. So the count also says whether the rest of a majority ran on. If those nodes are still up in the same epoch, and take the new boot for the next one, the doubt ends.
On another machine the disk would have been in doubt, and would have needed an answer from one of them.

**Tests.** In `OldMachinesTest`: `foldersThatWereLeftAfterASecondSignalWaitToo`, `aNodeThatStopsBeforeItIsUpAgainCountsOnNoSilentSeat` and `aDoubtThatEndsWhileTheNodeStopsLeavesItsFolderUntrusted`.
`aNodeThatWasForcedToStopGoesOnWithThoseThatOutlivedIt` and `aNodeThatOutlivedAForcedStopExposesTheFolderThatWasLeft` check the two sides of the shortcut.

**Cost.** After a forced stop the node counts as rebooted if one of those that outlived it has restarted too, or if it is itself started twice before it hears them.

**Limit.** The shortcut trusts `seats lost`. If the moved folders went on by declaring the running nodes lost, those nodes know nothing of it, and still confirm the folder that was left.
The pair has the state of a forced restart beside a dead seat, so only giving up the shortcut would end this. `aNodeThatWasDeclaredLostDoesNotConfirmTheFolderThatWasLeft` is expected to fail.
