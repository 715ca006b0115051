# The manual promised a restore to any point

- **Found by** a review of the promises.
- **How it showed.** The page on backups began with "any version or time since", and went on to list refusals.
- **What holds.** With no fault of the three kinds below, no point is refused. `SeededBackupTest` requires that of every version and time in its calm seeds.
- **Why the rest cannot be restored.** In each case two runs that need different answers leave the same bytes on every disk.
  - *A gap.* The follower was stopped for longer than the change log keeps commits, or the disks went back before it had read them. No copy of those commits is left. To keep them for a follower that may never return would fill the disks.
  - *The last versions before a reset.* A disk commit gets its version from the memory log, after its flush. If all memory is lost before the next flush, the disks are the same whichever version it got. Only a second flush before each answer would tell. The refusal names the points on either side, and the recorder `backups` restores and checks both.
  - *A time that the clock passed twice.* The time names two states. Every version of both can be restored.
- **Fix.** The sentence names its exception.
