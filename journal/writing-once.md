# Writing the log, the outbox and the change log once

## The problem

A node wrote 9 to 12 bytes for each one loaded. Every row went through the tables' memtable three times: in the outbox, as a row, and in the change log. So a memtable of 16 MiB held 5 MiB of rows, and each merge of those small flushes carried the changes along.
The tables' writer also stood still for a whole flush after each 24 MiB of log, and commits then waited for it.

## The design

- **A second column family** has the outbox and the change log, from feature level 7. Its values go to blob files, which no merge rewrites, and which are deleted once all their commits are cut. Both families are flushed together, since the tables have no write-ahead log.
- **The keys are as they were.** Only `Database` knows of the family, so comparisons, backups and resumed copies did not change, and neither did the simulator.
- **Nothing is moved.** In each of the two ranges, the keys up to the last that the first family has stay there, and are cut in their time. That border is found again at each opening, so it needs no record.
- **Blob files need two things that RocksDB does not do.** `BlobFile` tries their checksums in a verification and in a copy. And the drop of a table writes the live changes anew, since its rows must leave the files.
- **A busy table store borrows up to 128 MiB** of the memory that the memory tables leave (`MemoryLoan`). A flush then holds 24 MiB of rows.
- **A thread of its own waits for a flush.**
- **The entries of a large write of the disk log go to files of our own** (`LargeValues`). RocksDB wrote each to its own log, and again to a blob file. Now it gets a reference, after the entry has been flushed, so a torn end holds nothing that is needed.
  That is two flushes, as such a write took before. A write that fits the [redo log](redo-log.md) keeps its one flush. A file goes when no key is left in its range, and after a drop the file that the cut passes through gives its live entries back to RocksDB.

A folder with two families gets a mark that release 0.7 refuses. That release would otherwise report tables that it cannot open.

## What each part gains

Three nodes loaded two million rows of 500 random bytes with scattered keys, once for each row of the table. The cores were crowded, so the rates meant nothing.

| | Bytes written for each one loaded | Merges, µs a row | Flushes, µs a row |
| --- | --- | --- | --- |
| Before | 9.3 | 6.5 | 3.7 |
| The second family | 7.8 | 6.4 | 5.0 |
| And the loan | 5.3 to 5.9 | 2.6 to 3.2 | 4.5 |
| And flushes on their own thread, with three million rows | 5.2 to 5.6 | 2.3 to 3.5 | 3.4 to 3.9 |

The guess that the family alone would halve the merges was wrong. The flushes of rows stayed as small as before, and their size decides how often the first level is rewritten. A blob's checksum also costs more than a block's.

**The target of 4 is missed, and the figure grows with the table:** it was 7.1 for four million rows. Of those the disk log takes 2.1, the change log 1.1, flushes of rows 1.05, and merges the rest.

## On a quiet machine

These runs had the log written once too, and the trial changes of [the batches](disk-batches.md#what-the-open-calls-waited-for). Three nodes shared 32 cores and one disk, and 16 calls of 250 rows were open. 44efec17 loaded 0.4 GB at 44 to 50 MB a second, and wrote 8.0 to 9.0 bytes for each.

| Load, one run each | MB a second | Bytes written for each | The log's mean flush, ms |
| --- | --- | --- | --- |
| 0.75 GB, beside a wave of 20,000 a second | 90 | 3.8 | 1.0 |
| 1 GB | 62 | 4.3 | 5.1 |
| 1.5 GB | 55 | 4.3 | 6.4 |
| 1.5 GB, with the folders in memory | 95 | | 0.5 |
| 2 GB after a million puts, before the log was written once (three runs) | 34 to 42 | 7.1 | |

**The target of 150 MB a second is missed.** The rate follows the time of a flush on the shared disk. With no disk the loop and the worker take turns, at 4.0 and 3.5 µs a row. `import` keeps one batch in flight, and was not timed.
The wave's p99 in the median second was 4 ms alone, 5 beside 20,000 puts a second, and 12 beside the load, whose worst second had 76. A wiped node fetched 3.4 GB in 17 s.

RocksDB alone read cold rows at 69,000 to 83,000 a second with blocks of 4 KiB, and at 49,000 to 64,000 with today's 16 KiB. The blocks were left as they are, since what smaller ones cost in compression and with long keys was not measured.

## Options that were not built

These were judged on paper.

| Option | Why not |
| --- | --- |
| A family without blob files | A key has its table before its version, so each flush overlaps the last, and is rewritten at least once |
| A family that is never merged | Each read of the change log would seek in all its files, of which there may be thousands |
| Rows in blob files too | It is the only way to 4 bytes at 40 GB. But a scan, a comparison and an index build would then read the disk once for each row |
| The outbox only in the disk log | A copy of the tables and a backup bring no log, and RocksDB flushes when it likes |
| Files for the log that are used again | A flush would not commit the file system's journal. But a kept copy shares those files, and each would hold dropped rows until it was full again |
