# Loading disk tables and building their indexes

## The problem

A load ran at 11 MB a second, an index was built at 29,000 rows a second, and the wave's p99 rose many times meanwhile. The targets were 70 MB and 300,000 rows, with p99 at most doubled.

## What was changed

The costs come from profiles of the lock manager on a crowded machine. The changes were timed only together.

| change | what it removes |
| --- | --- |
| Eight pages of an index are on their way at once, each of up to 1,024 rows | A build waited for a whole disk commit for every 256 rows |
| A new entry of an index that is not unique takes no lock, since its row's lock covers it | A lock and its release for each row |
| Such entries stay out of the recent writes (`UnreadIndexes`) | About 0.65 µs a row at the gate, on every node |
| The filter of absent keys grows with the table, and a bulk load's absent keys stay out of a cache that is filling | In a load, the readers' CPU fell from 8 to 2 µs a row. That holds up to about ten million keys |
| Readers use fetched rows before the cache has them | A fill shut the gate up to 500 times a second. Now it waits up to 250 ms for something else to shut it |
| A pass publishes 64 KiB, and then lets the workers in | Sixteen bulk commits were published in one stop |

A page begins where an early run of the last one ended. If that runs again and ends elsewhere, the later pages do not count, and are done again.

## The result

Three nodes had three cores each, without TLS, beside a wave of 20,000 a second whose p99 alone was 4 to 5 ms. Rows had 500 random bytes and scattered keys. The versions ran alternately, three times each.
To save time the old one got 200,000 rows and the new one a million, which favours the old, since it hardly began to merge files. An index's time includes the start of the command.

| | f52f015e | 01fcc50e |
| --- | --- | --- |
| Load, MB a second | 29, 35, 36 | 36, 38, 37 |
| The wave's p99 in the median second, ms | 28, 23, 23 | 31, 25, 26 |
| Index, rows a second | 50,000, 51,000, 49,000 | 204,000, 200,000, 172,000 |
| The wave's p99, ms | 6, 7, 18 | 8, 11, 9 |

**Both targets are missed.** The load kept 2.6 of the lock manager's three cores busy. With the wave's share, a row cost about 11 µs on the workers, 6.5 on the loop, 6.7 in merges, 3 in flushes, 4 and 2.3 in the writers of the tables and the log, and 1.8 in reads.
So on three cores, 70 MB a second needs half the CPU for a row, and a low p99 needs the load to be held below what it can do. A build is one chain of reads, one page after another, and the tables' writer takes 2 µs for each entry.

## The gate

With the wave alone at 10,000 a second, the gate now shuts 50 to 100 times a second, and stays shut for 1 to 2% of the time. During a load on crowded cores it was shut for a quarter of the time, and the loop waited as long again for workers to leave.
Publishes stay at the gate. Without it the recent writes would need a lock and memory of their own, and the loop, which every answer waits for, would be as busy as before.

## What failed, and what is left

- Never caching a bulk load's absent keys made the next reads of those rows go to the disk. `ExpiryTest.diskRowsGoAsFastAsTheyComeThoughEachCommitIsSlow` showed it.
- The lowest priority for RocksDB's merges was switched on and off six times in one load. The machine's noise hid any difference.
- Untried: a commit passes through the tables' memtable twice, first in the outbox, which halves the size of level 0's files. And the writer waits for each flush of the tables.
- A unique index still checks each entry with a scan, in pages of 256 rows.

## Second round

All figures are from crowded cores, where a load reached only 8 to 13 MB a second.

| Change | Gain |
| --- | --- |
| Memtables grow in blocks of 128 KiB, and writes reuse one native batch. Both were over the size from which `malloc` maps fresh pages | Page faults and `munmap` had been 22% of a node's CPU in a load of 4 KB rows, and over 3% with rows of 500 B. In the latter they left the twenty largest entries of the profile. The rate did not show it |
| A page of an index ends at the last key that the store returned, so the next is read while it runs. Its read skips the trial of 32 rows, and the build has four shares of the disk log | 500,000 rows took 6.8 and 8.8 s, against 11.5 and 12.2 s on 0c743ac8 |

A page that has an end takes in rows that were added meanwhile. Otherwise any insert would void the pages after it.
Reading ahead at first kept the builder from ever writing its note of progress, which `RepeatedFailoversTest` showed.

**The load's targets are still missed.** Its profile is flat: no function has over 3%. The workers take a quarter, the loop a fifth, and RocksDB's threads over a quarter.
A node wrote 2,600 to 2,800 B for each row of 500 B, and writes 4,500 to 4,800 B now that the tables also hold the change log.
`BulkLimiter` does not slow one connection on three cores, since that has only one thread anyway. Charging it for the other threads' time would protect the wave, at about a third of the load's rate. That was not tried.

## Third round

**All three targets are still missed.** A load of 1.25 GB writes a fifth less than before.

### The roofline

70 MB a second is 140,000 rows of 500 B. Beside a wave of 20,000, three cores leave about 16 µs for each, and a load takes about 35. This is the lock manager in a load of a million rows on crowded cores, before the change below.

| Part | µs a row | Bytes written a row | The least that this design needs |
| --- | --- | --- | --- |
| The disk log: RocksDB's own log, then its flush into a blob file | 4.4 | About 1,100 | 550 |
| The tables' memtables: outbox, rows and change log | 4.3 | | |
| Their flushes | 3.7 | About 1,200 | 1,050 |
| Merges | 10.3 | About 3,500 | About 1,000 for scattered keys |
| Running the call, mostly twice, and its locks | About 7 | | |
| The loop: publishing, forgetting recent writes, settling | About 7 | | |
| Reads of keys that the filter lets through | 1.8 | | |
| Sending, and collections | 3.2 | | |

LZ4 is a quarter of the merges, though these rows do not compress. A row is copied about ten times on the heap, and leaves 8 KB of garbage, so the lock manager stops for 4 to 7 ms about six times a second.
One key in 250 that passes the filter makes a whole call run twice. Large calls run one at a time, and not during a publish. That chain takes about 3 ms a call by the profile, so it probably limits the rate as much as the cores do.

### Merges

A program made a load's writes on RocksDB alone: two million rows, with their outbox and change log. The bytes repeat to within 1%, and the CPU time varies by a third.

| Settings | Bytes a row | Merges, µs a row |
| --- | --- | --- |
| As they were: 8 flushes a merge, into a level of 64 MiB | 5,266 | 15.0 |
| Without the change log; without the outbox | 2,915; 4,520 | 12.3; 14.1 |
| 16 flushes | 5,261 | 14.9 |
| And levels four times apart; or files of 8 MiB | 4,802; 4,674 | 12.9; 13.6 |
| Large values in blob files | 3,960 | 12.8 |
| No compression | 5,201 | 12.9 |
| **16 flushes, into 256 MiB** | **3,618** | 9.2, 11.0 |
| And LZ4 with acceleration 16 (bbd21d04) | 3,599 | 8.1 |
| And 24 flushes; or 32 into 384 MiB | 3,376; 3,116 | 9.6; 7.9 |

More flushes alone did nothing, because RocksDB also merges level 0 when it is as large as the level below. A scan seeks in every file of level 0, so `MergeTrigger` uses the larger merges only during a load. What they cost scans meanwhile was not measured.
On two real nodes side by side, 2.5 million rows then took 5,322 bytes each against 6,720, and 13.5 µs in merges against 17.9. Crowded cores held both to 13 MB a second.

Blob files were not used, since verifying skips them and a drop would not clear them. Faster LZ4 was removed, since a file that moves down whole would keep its poorer ratio. Buffers of 128 KiB for merges seemed to halve their time once, and did nothing in a second run.

### On a quiet machine

Three nodes had three cores each, beside a wave of 20,000 whose p99 alone was 4 ms. Each figure is from 7 s of load. The rows after the first ran in turn on one cluster, whose table kept growing, so later ones are at a disadvantage.

| | MB a second | The wave's p99 in the median second, ms |
| --- | --- | --- |
| 825fb42e | 29, 32 | 37, 33 |
| Larger merges and faster LZ4 (bbd21d04) | 36, 33 | 23, 36 |
| The loader holds itself to a rate | 20; 8 | 19; 7 |
| Merges at nice 10, never preempting | 25; held to 20 | 32; 18 |
| Flushes and the tables' writer too | 26; held to 20 | 40; 15 |

So priorities do not protect the wave, and a limit would do so only at about 8 MB a second. Neither was built. On cfc82b9d an index was built at 220,000 and 187,000 rows a second, with a p99 of 12 ms. Its busiest thread is the tables' writer, which spends 3.4 µs on each entry on crowded cores.

What is left needs another design: the change log in a column family, a disk log that is written once, a first run that is kept when its missed rows prove absent, and an index whose sorted files are ingested whole.
