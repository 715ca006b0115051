# After a power cut, a bad bit passed for a torn tail

**Found by** an independent test of storage.

**How it showed.** One bit was bad in a flushed record of the log. The node saw no damage, the status said that `seats lost` loses nothing, and five acknowledged rows went.

**Cause.** RocksDB stops at the first bad record. The mark that says how far it must get was never synced, so the power cut had set it back too.

**Fix.** The mark is synced before a write is confirmed.
With the damage seen, too few disks are left for `seats lost` to work. The command then went on asking for ten minutes, and now gives up after one.

**Tests.** `SyncMarkTest.theMarkIsFlushedBeforeAWriteIsConfirmed`.

**What is left.** A mark that is damaged too, or that 0.4.0 wrote last, can still be behind. That has no test. Taking any whole record after a bad one for damage was built in aa703795, and removed: it also condemns a garbled tail that was never synced, which `DamageTest` forbids.

**Cost.** Each flush of the disk log is followed by a second, of one sector. Memory transactions do not wait for it.
