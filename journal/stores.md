# Two stores on RocksDB, and where its defaults mislead

> **Overturned in part.** A small write of the log takes [one flush of a file of its own](redo-log.md). Large ones, the outbox and the change log are [written once](writing-once.md).

The disk log and the disk tables are two databases, not two column families of one, which would share a write queue: a
write stall of the tables would hold up the log. The table store has no write-ahead log, since the disk log is one.

## A torn tail is not damage, and no recovery mode knows the difference

A node that forgets an entry that it acknowledged must give up its vote. A node that lost only unsynced writes must not, or one
power cut could condemn every disk. Ten records in a write-ahead log, RocksDB 11.8.1:

| harm | wanted | `AbsoluteConsistency` | `TolerateCorruptedTailRecords` | `PointInTimeRecovery` |
| --- | --- | --- | --- | --- |
| Last record cut short | opens | **refuses** | opens | opens |
| A bit flipped in the last record | opens, if it was not synced | **refuses** | **refuses** | opens |
| A bit flipped in the sixth record's body | refuses | refuses | refuses | **opens with 5** |
| A bit flipped in the sixth record's length | refuses | refuses | **opens with 5** | **opens with 5** |

The middle mode looks right by its name and is wrong both ways. So the store recovers to a point in time, and then compares that
point with a mark of its own: the last synced sequence number, in a side file. The mark is written after each sync and never
synced itself, so it can only understate; writing it is 5% of the log writer's CPU. A dry run in read-only mode comes first, because a
real recovery discards the damaged log. `DamageTest` holds each case.

The mark misses a hole. With two log files, RocksDB replays an older one that was cut exactly between two records, or is missing, without
complaint, and goes on to the newer, so the last sequence number is right. All four such cases in `DamageTest` opened with synced
writes gone. `track_and_verify_wals_in_manifest` records the synced size of each closed file, and catches them. Its successor
`track_and_verify_wals` would also see a hole among writes that were not synced, but is marked experimental, and a false alarm after a power cut
could condemn every disk.

The mark [was later synced too](bugs/h8-bad-bit-passes-for-a-torn-tail.md), and small writes now take [one flush of a file of their own](redo-log.md).

## `multiGet` hides damage

The plan was to serve cache misses with `multiGetAsList`. With one flipped bit in a block, `get` throws a checksum error, and
`multiGetAsList` returns null, the same as for an absent key. A damaged disk would then deny a user who exists. The readers call `get`
for each key. That was fast enough (below), so the variant that returns a status for each key, and needs a buffer sized in advance, was not tried.

## The read pool was waiting for `malloc`

Uniform gets of 20 million rows of 200 random bytes (4.2 GB, in the page cache), with 102 MiB for the store. Runs of 4 s, on 32 cores at a load of about 23 from other work:

| `MALLOC_ARENA_MAX` | readers | gets a second | CPU a get, µs | process, MB |
| --- | --- | --- | --- | --- |
| 2 | 4 | 122,000 | 29 | 349 |
| 2 | 8 | 129,000 | 38 | 359 |
| 2 | 16 | 155,000 to 214,000 | 46 to 50 | 371 |
| **8** | **16** | 513,000 | 26 | 379 |
| 16 | 8 | 351,000 | 22 | 388 |
| 16 | 16 | 701,000 | 21 | 386 |

Two arenas had been chosen to keep the process small. Every miss allocates and frees a block, so more readers only lengthened
the queue. Eight arenas give three times the target of 150,000. Reads that miss the page cache too are in [large-tables.md](large-tables.md).

Indexes and filters are partitioned and live in the block cache, and the last level has no filter, so the store's memory does not grow with its data.

## What RocksDB rewrites

A log's keys only grow, so its files should move down the levels untouched. They did not: every write also has the ballot, whose key sorts first, so each flush overlaps
the whole level below and rewrites it. The table store's state keys do the same to a table that is loaded in order.

Megabytes of files written by one node, write-ahead log aside, for 45 s of 20,000 small commits a second, and for a load of 3.3 GB:

| Log store | Commits | Load | | Table store | Commits | Load |
| --- | --- | --- | --- | --- | --- | --- |
| Defaults: a first level of 256 MB | 4,126 | 12,445 | | Defaults: merge at 4 files, into 256 MB | 1,818 | 16,490 |
| Universal compaction | 4,836 | 17,337 | | Universal compaction | 1,492 | 21,852 |
| A first level of 16 MB | 2,100 | 8,175 | | Into 100 MB | 1,884 | 11,648 |
| Values from 2 KiB in blob files | 3,886 | 3,343 | | At 8 files | 1,071 | 14,597 |
| Values from 64 B in blob files | 1,075 | 3,330 | | At 8, into 50 MB | 1,836 | 12,107 |
| **The same, and a first level of 4 MB** | **913** | **3,331** | | **At 8, into 100 MB** | **1,152** | **11,059** |

Cutting files at key prefixes changed little. Blob files need no garbage collection here, since a log is cut from its start and whole files die; `DamageTest` shows that damage in one
is reported. More files in level 0 cost a read a filter probe each, so those filters are pinned.

## Group commit

The loop adds writes to an open group until the writer takes it, and never waits to fill one. With 400-byte writes, one at a time
gives 1,990 syncs a second, and 64 in flight give 45,000 writes a second.

## Replacing a store

A checkpoint arrives in a scratch folder. Renaming that to `next` is the one decisive step; opening always begins by finishing a
swap that it finds decided. A new empty database is made the same way. So RocksDB's `create_if_missing` is never set on a live
folder, where it could take a lost `CURRENT` file for a fresh start.
