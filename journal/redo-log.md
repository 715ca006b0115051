# One flush for a disk commit

> **Overturned in part.** The entries of a large write now go to [files of their own](writing-once.md).

## The problem

A write of the disk log appended to RocksDB's write-ahead file and flushed it, and then wrote and flushed the [mark](bugs/h8-bad-bit-passes-for-a-torn-tail.md).
A flush of a growing file also commits the file system's journal. Every seat paid for both at every beat, and disk threads took up to a quarter of a follower's time.

A small C program took turns among four ways, 300 writes each, 4 ms apart. These are two runs on ext4, on a busy virtual machine:

| way | CPU, µs | p50, ms | p99, ms |
| --- | --- | --- | --- |
| Append and flush, then the mark | 607, 655 | 2.6, 3.5 | 13.0, 13.9 |
| Append and flush, with no mark | 425, 394 | 1.5, 2.1 | 8.3, 9.4 |
| **Overwrite a page of an allocated file, and flush** | **302, 329** | **1.1, 1.5** | **6.5, 6.6** |
| The same with `O_DIRECT` | 295, 304 | 1.1, 1.6 | 6.3, 6.9 |

## The design

A write of up to 128 KiB is flushed in `REDO`, a file of 4 MiB. It then goes to RocksDB unsynced. A larger write, or one that finds the file full, takes the old way, and the file starts again.
So the old way is the checkpoint, the way for bulk loads, and the only way below feature level 5, where 0.5.0 may open the folder again. From level 5, a [mark in the folder](bugs/old-recover-drops-the-redo-log.md) keeps 0.5.0 out.

**Torn or damaged.** One flush leaves no second record of how far the log must reach. Instead every sector has a checksum, which covers its place, from the day that the file is made.
A power cut leaves a sector old or new, as the mark already assumed. So an old sector within the last record is a torn tail. A bad bit, zeros, a misplaced sector and a short or missing file are damage, in the last record too.
A disk that reports a flush and keeps the old sectors is found out only if another record follows.

**Replay.** After a power cut, RocksDB may recover its unsynced writes [with a hole](stores.md). So the whole file is replayed, and not only what follows RocksDB's last sequence number.
That is exact only if RocksDB has nothing later. So writes that need no sync are flushed here too, and RocksDB is synced before it gets a write that this file lacks.

`twinlog recover` changes no file while it chooses, so it lays the records over the database (`RedoneRows`). The count of flushes that exposes an old disk is a row like any other, and did not change.

## The gain

Beside a wave of 20,000 a second, the lock manager's log writer took 0.4 s of CPU in 4 s on f52f015e, and 0.1 to 0.2 s on 01fcc50e, in three runs each. That includes the gain of [beats](beats.md). The table above is this change alone.

## What lost, on paper

| option | why |
| --- | --- |
| The mark in the same flush as the record | A power cut could keep the mark alone, and condemn every disk at once |
| RocksDB's recycled log files | They spare the journal's commit, but the mark's flush stays |
| A log of our own in place of RocksDB | The old one must stay for level 4, and for old folders |

## Tests

`RedoLogTest` tears writes and damages the file from a seed. No real power cut was tried.
