# Compact rows and a fuller hash index

## The problem

A device of the wave took 296 B, of which 212 are payload. A node of 28 GiB has 272 B for each of 100 million, so they did not fit. The aim was 250 B, with tables that are also quicker.
[The last attempt](leaner-tables.md#where-a-devices-bytes-go) had only done the arithmetic.

**Result.** A device takes 262 B on real nodes, so 100 million fit and 250 B is missed. The tables' speed is about what it was.

## Method

The throwaway driver of the last attempt got the wave's real encodings. It runs the wave by hand on a lock manager's tables, and applies the images as a follower does.
Builds took turns in one JVM and ended with the same checksums. Times are ns a transaction, as the median of 3,000 batches of 512. The machine was crowded, so **compare only within a table**.

## What was built

| change | how | B a device, in the driver |
| --- | --- | --- |
| None | | 299 |
| A header of four bytes, and blocks aligned to four (`SmallRow`) | The value's length follows from the block's size. A block with padding says how much in its last byte | 13 less, by calculation |
| A key of one column loses its tag and its two closing bytes | Only in tables that are hashed on whole keys, whose rows never lie in a tree | 6 less, by calculation |
| Eight cells in a bucket, and segments of twelve sizes | A cell keeps the 20 low bits of its hash, and its bucket implies the rest. An entry takes 12 to 14 B at every size, and not 13 to 20 | |
| The three together | | 266 |
| Values are packed in tables that have an int64 column (`PackedValue`) | One byte for a column's tag and length, and no leading zeros | 258 |
| Segments grow at 6 to 6.75 entries a bucket, and not at 6.5 to 7.75 | For speed, below | About 1.5 more |

The order of scans and the checksums are as before, so nothing needs a feature level. Both are still worked out from the bytes as the log has them.

Three things only matter at scale.

- **Equal hashes.** A hash has 29 bits, so at 100 million a sixth of the rows share theirs. Each pair had a leaf of 64 B. Whole keys now get a cell each, and a scan sorts them.
- **When to grow.** Counting a segment's entries was affordable at 128 buckets, and is not at 1,664. The table's count of entries decides instead. Each segment has a limit of its own, or all would be rebuilt in one burst, which would take most of a second at 100 million.
- **Dead segments.** Each step of growth frees the whole index. With two million devices 572 MB were reserved for 509 in use, and compaction would have moved rows to get that back. Segments now have chunks of their own, and an empty chunk is given back at once.

## A hundred million

Three nodes with TLS, `--memory 28g` and eight cores each ran the wave at 60,000 a second, on one quiet machine. That is one run, of a build just after fc4b39e8f.

| | |
| --- | --- |
| Loading 100 million devices, with 26 million subscriptions | 190 s |
| The tables | 261.4 B a device, and 96% of their limit |
| The largest process | 27,154 MiB of 28,672 |
| The wave's p99, in each of eight seconds | 4 ms |
| A killed follower is ready | After 50.7 s, where the aim is 25. Its source's loop was 91% busy |
| The wave's p99 meanwhile | 6 ms in the median second, and 19 in the worst. No call failed |

**That run did not reach its final check of the tables.** That follows `verify`, which had not ended after 320 s. It read 128 KiB in a step of 2 ms or more, so 24 GB needed about ten minutes. Slices now grow with the tables, up to 1 MiB.
In a second run with that, the follower was ready after 48.4 s, `verify` took 56 s, and the check of every row took 83 s. No call failed and no answer was wrong. The whole run's p99 was 6.4 ms.

Two limits of the driver had to go before the run. It refused more than 50 million devices, and it checked the rows of a table on one thread.

## Speed

| each on top of the last, without packing | lock manager, 1 and 1.5 million devices | follower |
| --- | --- | --- |
| Before | 1,013; 1,097 | 635; 718 |
| The new layout | 1,106; 1,097 | 673; 669 |
| Emptier buckets, so that 5 to 19% overflow and not 11 to 33% | 1,074; 1,105 | 648; 667 |
| Lines are listed first, and loaded in a loop of three instructions | 1,019; 1,024 | 607; 615 |
| A row is loaded 20 B beyond the table's mean | 994; 1,018 | 594; 606 |

The old index was half empty at one million and full at 1.5, which is why both were timed. Packing gives some of that back:

| 20,000 devices, all in the cache | lock manager | follower | B a device at two million |
| --- | --- | --- | --- |
| No packing | 940 | 567 | 266 |
| **Tables with an int64 column** | 992 | 602 | 258 |
| Every table | 1,065 | 667 | 254 |

A table of strings saves a byte a column for the same work, so it is not packed.

## What failed

| | why |
| --- | --- |
| Packing straight into the row, after a first walk to learn the length | It cost a follower 115 to 130 ns for all tables, against 100 through a scratch array. |
| A cell in three pieces: a byte, a short and an int | It needs no unaligned load, but twice the instructions, and a search could see half of an address. |
| Loading four lines of each row where they are worked out | Fewer misses overlap, since each row then takes twenty instructions of the processor's window. It lost 40 to 50 ns. |
| A base address that is not a constant, so that the compiler folds offsets into loads | No change. |
| No unrolling of loops in the whole JVM | No change. Loops that the compiler does not take for counted, over unchecked arrays, gained 3 to 4% and are kept. |
| Loading 64 rows ahead, and not 128 | No change. |
| Steps of four bytes for all blocks up to 512 | Each size keeps its own holes, and `MemoryStoreTest` showed the waste. Above 256 the step is eight again. |

These were edits of a few lines, and have no commits.

## Wrong guesses

- **That mispredicted lengths and kinds of call are the cost.** With one length of ID and a fixed cycle of calls, applying took 477 ns against 521. A write takes about 200 ns even with everything in the cache, and the profile is flat. No one change moves it by a tenth.
- **That an overwrite in place is invisible to a thread that reads only the lease.** The first version cleared the lengths for a moment, and wrote the padding's byte even where there was none. A row could then drop out of its lease's list. Reading the code found it, and `SmallRowTest` shows it.

## Rejected by reasoning

| | why not |
| --- | --- |
| Cells of six bytes, nine in a bucket | They would save 3 B a device, but a table under half a million rows would have to hash its rows again whenever it grows. |
| Buckets of two lines | They would save 4 B, but every search would load both. |
| Leaving out the bytes that a table's rows have in common | A row's size would depend on what came before it, so a copy could be larger than its source. |
| A shorter encoding in the log too | Old clients get rows as they are stored, and every part of the executor compares their bytes. |
| Partitions that a copy sends as bytes | Scanning and inserting 225 million rows take about 30 s of processor time each, and both already run on four threads. Moving the bytes is the limit either way. |

What is left beside the payload is 27 B of index, 12 of headers and padding, and 11 of leases, tags and leaves.
