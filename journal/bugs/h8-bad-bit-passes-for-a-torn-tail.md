# After a power cut, a bad bit passed for a torn tail

**Found by** an independent test of storage.

**How it showed.** One bit was bad in a flushed record of the log. The node saw no damage, the status said that `seats lost` loses nothing, and five acknowledged rows went.

**Cause.** RocksDB stops at the first bad record. The mark that says how far it must get was never synced, so the power cut had set it back too.

**Fix.** The mark is synced before a write is confirmed. A mark can still be damaged, or be from 0.4.0, so `WriteAheadFiles` also looks for a whole record after the first bad one.
A sector of zeros between them is what a power cut can leave, and counts as a torn tail.
With the damage seen, too few disks are left for `seats lost` to work. The command then went on asking for ten minutes, and now gives up after one.

**Tests.** In `SyncMarkTest`: `theMarkIsFlushedBeforeAWriteIsConfirmed`, `aBadBitBeforeWholeRecordsIsDamageEvenIfTheMarkIsBehind`.

**Cost.** Each flush of the disk log is followed by a second, of one sector. Memory transactions do not wait for it.
