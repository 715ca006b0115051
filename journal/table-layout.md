# Which memory tables pay for ordering

> **Overturned in part.** [Workers share the tables](shared-tables.md), and the rows and the hash index have [a more compact layout](compact-rows.md).

One thread runs every transaction, so the tables bound the whole product. The target of 600,000 wave
transactions a second leaves 1.7 µs for each, and on the test machine one dependent load from 512 MB
takes 285 ns. Two million connections must also fit in well under 1 GB, and nothing may stop the thread
for much more than a millisecond.

**Result.** Ordered tables run the wave at about a third of the speed of hashed ones: 0.41 against 1.3
million transactions a second, with nothing else on the thread. Ordered is a sound default. It has seven
times the 60,000 a second that a nine-broker cluster needs, is slightly smaller, scans faster and answers
any range. But it cannot reach 600,000, so **the wave's tables must be declared hashed**, as should any
large table that is only read by key or by first column.

## Method

`io.twinlog.bench.tables.TableBenchmark` runs the wave's reads and writes on one thread, in batches of 64,
over 2 million clients, 2 million connections and 1 million subscriptions. Keys are drawn uniformly and
connection IDs are random, which is the worst case for the caches. The time to make keys is included.
The benchmark has been removed, and runs in a checkout of 50774584.

    home=$(scripts/build-if-changed)
    "$(scripts/find-jdk)/bin/java" "@$home/conf/common.jvm" -cp "$home/lib/*" \
        io.twinlog.bench.tables.TableBenchmark --hashed    # also --small-pages, --devices N

The machine was a shared 32-core AMD EPYC VM with JDK 25. **One build's speed varied by a factor of 1.5
from process to process** (hashed wave: 0.86 to 1.34 million/s), enough to make small pages look faster than
huge ones. So every comparison of speed below comes from builds loaded side by side in one JVM by a
throwaway driver, taking turns on one thread: the median of 21 turns of 60 ms. Compare within a table only.

## Ordered against hashed

| million a second | hashed | hashed, 4 KiB pages | ordered | ordered, 4 KiB pages |
| --- | --- | --- | --- | --- |
| wave, prefetched | 1.30 | 1.23 | 0.41 | 0.38 |
| wave, one at a time | 0.62 | 0.51 | 0.24 | 0.21 |
| get, prefetched | 6.6 | 5.9 | 1.6 | 1.5 |

The rest are from single runs of the benchmark, six at once:

| | hashed | ordered |
| --- | --- | --- |
| 2 million connections, 5 million rows | 639 MB | 610 MB |
| 10 million connections | 3,164 MB | 3,046 MB |
| bytes a row beyond key and value | 31 | 25 |
| wave at 10 million, prefetched | 1.08 million/s | 0.32 million/s |
| paged scan of 54 B rows, of 166 B rows | 410, 773 MB/s | 795, 1,601 MB/s |
| reserved over used, at worst, as values drift from 600 B to 100 B and back | 1.20 | 1.19 |
| one admission during growth: p99.99, worst CPU time | 111 µs, 0.9 ms | 95 µs, 0.9 ms |
| `maintain()` after a drop: p50, p99, worst | 69 µs, 191 µs, 2.0 ms | 107 µs, 192 µs, 1.5 ms |

By the clock, the worst admission took 3 to 5 ms, with other programs competing for the cores. A separate probe
showed when the slow calls come. Those over 0.4 ms fell in the first two of four rounds in a process, most in the
first, which points to the JVM's warm-up; in the last two rounds none of 8 million writes or of the maintenance
steps took that long. Writing a 2 MiB value took 0.2 to 0.4 ms, and at worst 1.4 ms.

## The layout

- **Rows** are a header of 8 bytes, the key and the value, in 2 MiB chunks. A value over 16 KiB is a chain of pieces.
- **Free space** goes on a list for its size class, and the hole that was freed last is used first. When over an
  eighth is wasted, the emptiest chunk's blocks are moved out and the chunk goes back to the system. If
  `maintain()` is not called enough, writers do that work above a quarter.
- **Ordered** is a B+ tree of 64-entry nodes. An entry is one word: an address, and 29 bits of the key after the
  node's common prefix.
- **Hashed** is extendible hashing over 8 KiB segments that are kept in hash order. A slot holds a 29-bit hash and
  points to one row or to a tree of the same kind. Groups whose hashes are equal share that tree. This one
  rule handles collisions, keeps a group of millions logarithmic, and gives scans an order that depends only on
  the seed and the keys.
- **A copy inserts in hash order**, which piles entries into one end of a segment. So a segment also splits when an
  entry would be over 32 slots from home. A test holds a copy within 5% of its source's size.
- **Prefetching** only notes keys, and then searches for all of them in step, with the loads in a loop of their own.
  Java has no prefetch instruction, and a loop that also hashes would keep few misses in flight.
- **Huge pages** are faulted in and unmapped by a background thread. When it has none ready, the table takes small pages.

## What was tried

Each line is a prefetched wave, in million transactions a second, before and after one change.

| change | hashed | ordered | kept |
| --- | --- | --- | --- |
| `TreeMap` on the heap (877e29d) to the first off-heap version (b2f8e7b) | | 0.05 to 0.30 | yes |
| `MemorySegment` (b2f8e7b) to Agrona's raw access | 0.65 to 0.70 | 0.29 to 0.30 | yes |
| 29 more key bits in inner nodes: digits tied on the first 29 | | 0.30 to 0.33 | yes |
| index blocks cut in runs of 128 KiB, not strewn among rows | 0.70 to 0.71 | 0.33 to 0.35 | yes |
| prefetch only the header of an inner node | | 0.35 to 0.29 | no |
| probes and prefetch lists without branches, key comparison without masks | 0.71 to 0.73 | within noise | yes |
| two passes of eight over a node, not a binary search | no change | no change; 0.17 to 0.19 unprefetched | yes |
| SipHash-1-3 (b2f8e7b) to a keyed multiplying hash | 0.73 to 0.87 | | yes |
| a segment's count in its directory word | 1.17 to 1.19, within noise | | yes: one array fewer |

The hash is the real trade-off. SipHash took over a fifth of the time, since a key is hashed to prefetch it and
again to use it. Its replacement is keyed by a secret seed but has no cryptographic argument behind it. That is
acceptable here because the structure does not rely on it: equal hashes cost a tree search, and neighbouring
hashes cost at most 19 levels of splits, which count against the memory budget. `HashIndexTest` feeds it such hashes.

Not built, so not measured: a log-structured heap, which would move rows even under steady churn, where holes need
no moves at all; and a hash index beside the tree, which would speed reads but not the wave's inserts and deletes.

## Wrong guesses

- **That huge pages would double the speed**, as they had in a bare probe of this machine. They give 5 to 8% with
  prefetching and 14 to 22% without. The host may map the VM with small pages; that was not checked. Prefetching
  is what doubles it.
- **That overlapped misses are nearly free.** Each line still costs 14 to 20 ns. A tree lookup loads about 30 lines
  and a hashed one 3 to 5, which is why prefetching does not close the gap.
- **That only misses matter.** With 3,000 devices, whose tables fit the cache (the 100,000 users' rows do not),
  ordered tables still ran only 0.6 to 0.9 million transactions a second.

## Still weak

- A real operation repeats the search that its prefetch made.
- A dropped table is freed by walking every chunk, so the work follows the size of the store and not of the table.
- A run of very large writes takes fresh space faster than writers compact, and relies on `maintain()`.
- The process sets aside 256 GiB of addresses. That costs no memory, but fails under a lower `ulimit -v`, and is the
  limit for all its tables.
