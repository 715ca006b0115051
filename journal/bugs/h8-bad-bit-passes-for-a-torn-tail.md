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

**What cannot be told, and why.** Take a node of 0.4.0 that has written a last record, and then loses power. That release never synced its mark, so the mark may be any older one.

1. In one history the record was not synced, and so never acknowledged. The power cut leaves the file short, or zeros in its place.
2. In the other it was synced and acknowledged, and a fault of the disk then cuts or zeroes the same bytes.

The folders are equal byte for byte, and the count of flushes went with the machine's memory. So whatever reads the folder does the same in both. The first is a plain power cut, after which a majority of such disks must open, so the second opens too.
Only other seats can tell, and the node asks them, as after any reboot. The commit is lost only if every seat that knows better is declared lost, and the cluster then begins an era. The first flush by this release ends the exposure.
No node of 0.4.0 runs beside 0.6.0, so this concerns only the first start on such a folder. The guarantees state it as an assumption, and `behindAMarkOfRelease04ZerosAreATornTail` checks the first history.

**Cost.** Each flush of the disk log is followed by a second, of one sector. Memory transactions do not wait for it. Opening the log reads its newest files once more. A bad bit in the mark costs a rebuild of the disk.
