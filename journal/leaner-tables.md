# What a row costs the memory tables

> **Overturned in part.** The bytes that it only counted were then [saved by a new layout](compact-rows.md).

## The problem

Tables and prefetching took 1.41 µs of the lock manager's 4.7 for a wave transaction, and 0.79 of a follower's 1.8. A device took 296 B.
The aims were tables near a hand-written floor, 250 B a device, and partitions that a copy could send as bytes.

**Result.** The tables' work fell by 11% on the lock manager and 14% on a follower. Memory is unchanged, so 250 B is missed. Partitions were not built.

## Method

A throwaway driver ran the wave by hand over two million devices, through `MemoryTables` with latches, and applied its images with `ImageWriter`.
All builds were loaded side by side in one JVM with a node's inlining flags, and took turns on one thread. Every build ended with the same checksums.
A figure is the median of 40 to 80 turns of 25,600 transactions, in ns a transaction. The machine was crowded, and one build varied by a third between processes, so **compare only within a table**.

| each on top of the last | lock manager | follower |
| --- | --- | --- |
| Before | 930 | 538 |
| Rows are loaded ahead by their table's usual size, with no wait for their headers (`BucketPrefetcher`) | 879 | 535 |
| A value is hashed in the loop that copies it (`KeyedHash.hashWhileWriting`) | 849 | 495 |
| Tables are found in an array, rows of very large leases skip the lists, and a bucket is counted by halves | 827 | 465 |
| The same, tidied into `RowLayout` | 846 | 487 |
| A bucket is guessed by a minimum, and keys are let go once for each round | 806 | 465 |

Two more were timed in other runs:

| | lock manager | follower |
| --- | --- | --- |
| A segment's fill is estimated without its overflow lines. With 3.1 million devices, where segments are nearly due to split | 1,832 to 1,655 | 1,164 to 990 |
| A lone applier does not load its images ahead. It shared a core with the reader of the entry here, as it need not in a node | | 590 to 562 |

All together, in the last run: 842 to 750, and 506 to 436. The gain on whole nodes was not timed.

The estimate first replaced the count. It cannot exceed 1,210 entries, so an overfull segment never counted as overdue, which `TableAccessTest` caught. It now only spares the count where it is too low for a split.

## What failed

| | lock manager | follower |
| --- | --- | --- |
| The processor's prefetch instruction, called through thirteen bytes of machine code, 16 and 8 rows ahead (f838aa89f) | | 562 to 663 |
| Forcing the compiler to inline the whole path of a write | 750 to 873 | 436 to 495 |
| Loading 48 rows ahead, and not 128 | | 590 to 600 |
| Segments of 1,024 buckets, so that the directory stays in the cache. It gains a little, but a table would then start at 64 KiB, or need segments of several sizes | 750 to 735 | 436 to 418 |
| A path of its own for numbers of one or two bytes | | Reading entries: 56 to 57 |
| Touching an entry before it is read. Seen in a node's profile | | No change |
| No prefetching for the rows of a copy, and a sort of buckets without branches | A source: 124 to 131 a row | A joiner: 167 to 164 a row |

Only the first has a commit. The others were edits of a few lines. The first also left overflow lines and leaves unloaded, so it is not the best that the instruction could do.

## Wrong guesses

- **That the tables wait for memory.** With 500 devices, all in the cache, applying took 534 ns, and with two million 506 to 669 in other processes. So most of the work is instructions, and probably mispredicted branches: a write has about ten loops of unknown length. That would explain why a true prefetch gained nothing.
- **That the floor was far off.** Bare tables with no growth, leases, history or 64-bit checksums took 432 ns on a follower where these took 659 before the changes, in the same process. Four tenths of that gap are closed.

## Rejected by reasoning

| | why not |
| --- | --- |
| Undo by the old row's address | A watch needs old rows for as long as the history lasts, so each is copied anyway. Keeping its block instead would give every new row a cold one. |
| A checksum in each row | Releases compare sums of 64 bits, so it takes 8 B a row, to spare a hash that now rides on a copy. |
| Sending each key's hash in the log | Hashing keys is 2% of a follower. The hashes would make an entry 4% longer, for the lock manager to send eight times. |
| Partitions with their own heaps and offsets | Trees, index entries, lease lists and latches all hold addresses of the whole store, and each partition of each table would need its own free lists. Level 6 would still need the copy by rows. |

## Where a device's bytes go

In the driver a device had 2.1 rows and took 284 B: 222 of keys and values as they are encoded, 17 of headers, 7 of padding, and 38 of hash index.
An entry of the index takes 13 to 20 B, depending on how long ago the segments split.

| it would save, by calculation | B a device | but |
| --- | --- | --- |
| A header of four bytes for small rows | 9 | Every look at a block gets a choice |
| Blocks aligned to four bytes | 4 | An index entry has no bit to spare |
| Segments of several sizes, kept fuller | 0 to 8 | More searches go to an overflow line |
| Entries of six bytes, without the bits of the hash that their bucket implies | About 7 more | Segments need 256 buckets |
| At 100 million: a small block for two rows whose hashes are equal | 6 | |

Together they reach about 260 B in the driver, and more in the wave, so 250 B also needs a tighter encoding of rows. Most of this was [built later](compact-rows.md), with no change to the log.
