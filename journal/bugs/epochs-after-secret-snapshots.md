# Epochs were used again after every machine booted from a snapshot

**Open in part. The rest is [an assumption](../restarted-disks.md#what-no-system-can-fix).**

**Found by** independent tests of consensus and of repairs.

**How it showed.** Every machine booted from a snapshot, and nobody gave `--disk-restored`. The next epoch was one that clients had seen, so versions fell, and a running client read the wrong column.

**Cause.** The seats have the state of a cluster that only lost power, and counted on from it.

**Fix.** Nothing can tell the two apart, so every such reset allows for a snapshot.

- A leader whose machine has rebooted moves the epoch on by the seconds that the last one lasted. A history from the same disks cannot have got further, but for the limits below.
- The first lock manager of an epoch that has skipped numbers raises the schema's revision to it, and [skips table ids](two-histories-share-table-ids.md). It uses an ordinary commit, so this needs no feature level.
- Every epoch but the first lasts a second, and a rebooted leader waits a second before it resets. So no history counts faster than the clock.
- A replica exits if it is told of a higher epoch whose roster has no higher revision.

**Tests.** `SecretSnapshotsTest`.

**A second independent test** found two more ways, which are fixed. A node that restarted while it waited for the others no longer counted as rebooted. And an epoch's start came from the leader's clock alone, where it now comes from the middle one.

**Cost.** After a power cut the epoch is a larger number. That reset, or one that closely follows another, can come up to a second later. The first registration after it, or after a restore, takes two more entries.

**Rejected.** An [era](h4-two-histories-share-their-counters.md) at every power cut would hold all tokens until an operator confirmed them. Counting in milliseconds would let a fast clock at a power cut outrank a later restore.

**Why fewer seats do not skip.** One rebooted seat may be a [founder from before the growth](h10-folder-from-before-the-cluster-grew.md), and cannot know. If it skipped, it would outrank the cluster that still runs, and clients that now refuse it would take its old rows.
`theEpochOfAFounderFromBeforeTheGrowthStaysBelowTheClusters` keeps that. Three former seats that all go back beside their cluster do have this effect.

**Why no small fix ends the rest.** The disks, clocks and messages are those of a power cut, so a node can only choose a number. It would have to be above every era that the lost history may have begun, so at least the time in milliseconds.
A fast clock at an ordinary power cut would then outrank later restores, and one seat would outrank the cluster that grew from it. That moves the bug from a forgotten flag to faults that need no mistake.
The wrong column needs no order, and is ended from feature level 5: a schema [names its history](../identities.md), and a client never reads rows by the schema of another (`TwoHistoriesTest`). That does not help clients of 0.5.0.

**Limits.** The lost history can still be ahead if it began an era, which counts in milliseconds, or if both histories skip the most that is allowed, which is three years.
No skip outranks every era and also stays below the next one. The clocks must not go back. The revision must be below the new epoch in both histories, which fails only if the schema changed more often than the epoch counts seconds.
Revoked tokens come back. The seats have the state of a cluster that only lost power, whose tokens must work.

**A second reading.** [The argument](../no-fix-arguments-store.md) fell, since the cluster could wait. `SecretSnapshotsTest.noOlderRowIsServedUntilAnOperatorHasBeenAsked` is expected to fail.
