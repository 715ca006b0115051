# After a power cut, a bad bit passed for a torn tail

**Found by** an independent test of storage.

**How it showed.** One bit was bad in a flushed record of the log. The node saw no damage, the status said that `seats lost` loses nothing, and five acknowledged rows went.

**Cause.** RocksDB stops at the first bad record. The mark that says how far it must get was never synced, so the power cut had set it back too.

**Fix.** The mark is synced before a write is confirmed.
With the damage seen, too few disks are left for `seats lost` to work. The command then went on asking for ten minutes, and now gives up after one.

A mark may itself be of no use, so there are three more rules.

- A mark that fails its own check is damage. `twinlog recover` can still use such a folder.
- Each record that follows a sync says so. A whole one behind a bad record proves damage, even if the mark went back (`WriteAheadFile`).
- If the mark is missing, or an earlier release wrote it, a bad record is a torn tail only if it looks like one: the file ends within it, or it has a sector of zeros.

**Tests.** In `SyncMarkTest`: `theMarkIsFlushedBeforeAWriteIsConfirmed`, `aMarkWithABadBitIsDamage`, `aRecordThatFollowsAFlushShowsDamageThoughTheMarkWentBack`, `withoutAMarkThatWasFlushedABadBitIsDamage`.

**An attempt that failed.** Taking any whole record after a bad one for damage also condemns a garbled tail that was never synced, which `DamageTest` forbids.

**What cannot be told.** After a power cut of a node of 0.4.0, damage may leave just what a power cut leaves: a short file, a sector of zeros, or a last record whose length runs past the end.
The same bytes would be there if those records had never been synced, and such a folder must open. The first flush by this release ends that.
`behindAMarkOfRelease04ALogThatLostItsEndIsDamaged` is expected to fail.

**Cost.** Each flush of the disk log is followed by a second, of one sector. Memory transactions do not wait for it. Opening the log reads its newest files once more. A bad bit in the mark costs a rebuild of the disk.
