# Tables that many workers share

> **Overturned in part.** The buckets and the rows have [a more compact layout](compact-rows.md).

The tables of 0.2.0 ([table-layout.md](table-layout.md)) belong to one thread. Workers need tables in which a call can
latch what it touches without waiting, can always be undone, and pays no extra cache miss for either. Ordered tables
also ran the wave at a third of the speed of hashed ones.

**Result.** Four threads run the tables about 3.4 times as fast as one. One thread runs the ordered wave 1.3 to 1.5 times as
fast as in 0.2.0, and **the hashed wave 11 to 16% slower**, which misses the aim of no loss. About half of that is the new
row checksum. On three nodes, whole transactions on ordered tables ran at 0.70 to 0.85 of the hashed rate.

Every figure here is from a 32-core Zen 5 VM that other work kept busy, so take them as ratios within one table. The benchmark was a second copy of the wave, and has been removed. It runs in a checkout of 50774584:

    home=$(scripts/build-if-changed)
    "$(scripts/find-jdk)/bin/java" "@$home/conf/common.jvm" -cp "$home/lib/*" \
        io.twinlog.bench.tables.TableBenchmark --hashed --workers 0,1,2,4    # also --keys, --other-work-ns

Small differences were judged as before: a throwaway driver loads the builds side by side in one JVM, and they take 41 turns
of 50 ms. Two copies of one build then differ by up to 7%.

## The design

- **One word does two jobs** (`Latch`). A bit for each holder lasts until the batch is in the log. A "changing" flag and a
  version last for one operation, and let searches read without storing anything. The second part is needed because an
  undo may have to pass through a bucket or node that another worker holds.
- **A hash bucket is one cache line**: the latch and seven entries, with overflow lines. The old index shifted entries
  along, across lines, so a delete could need a latch that the insert had not. Buckets are still in hash order, and a
  scan sorts each one, so a table's order is that of 0.2.0.
- **A writer splits a segment** if no other holds a latch in it, and its own latches pass to the new buckets. Otherwise the
  buckets overflow. At half as much again as a full load, the split is left to maintenance at the gate.
- **Only a tree's leaves are latched.** Inner nodes change under the table's monitor, so a split never fails. A root never
  moves. A large group in a hashed table is such a tree, and does not hold up its bucket.
- **A leaf on which writers collide is latched by key**, in a side table. Otherwise only one worker at a time could append.
- **Each part of an index has a size class of its own**, and the address space is always readable. A stale pointer to a node
  therefore finds a node with a newer version, and no epochs or hazard pointers are needed. Memory changes its use only at the gate.
- **Each thread keeps a small stock of free blocks** and its own counts. Latching writers cannot compact, so `maintain()` does
  up to 16 more steps when they have outrun it.
- **A tree node stores no prefix**, only its length, so that length has no limit. Separators are cut short. A prefetch does
  each step of the binary search for all its keys at once, and leaves a hint, so the real operation does not search again.

## Numbers

Million wave transactions a second, tables alone, 2 million devices. Each is the median of five rounds in one process.

| latching threads | 1 | 2 | 4 |
| --- | --- | --- | --- |
| hashed | 1.05 | 1.84 | 3.66 |
| ordered | 0.48 | 0.91 | 1.62 |
| ordered, ascending connection IDs | 0.54 | 0.74 | 1.25 |

More than four threads were not measured. One thread with no latches, side by side:

| | 0.2.0 | 0.2.0 with the checksum | now |
| --- | --- | --- | --- |
| hashed wave | 1.28 | 1.17 | 1.08 |
| ordered wave | 0.37 | 0.38 | 0.49 to 0.52 |
| ordered wave, not prefetched (another run) | 0.18 | | 0.20 |

Taking latches cost one thread a further 6%. From single runs of the whole benchmark:

| | hashed, 0.2.0 | hashed, now | ordered, 0.2.0 | ordered, now |
| --- | --- | --- | --- | --- |
| bytes a row beyond key and value | 31.0 | 29.5 | 25.1 | 24.8 |
| reserved over used, at worst, as sizes drift | 1.20 | 1.20 | 1.19 | 1.20 |
| million writes a second as sizes drift | 0.93 | 0.78 | 0.66 | 0.47 |
| `maintain()` after a drop: p50, p99 in µs | 46, 170 | 48, 140 | 97, 223 | 122, 204 |

Whole transactions, from one run of 5 s each of `twinlog bench measure shapes --nodes 3`, with every answer checked:
`ordered` ran at 0.77 of its hashed twin, `ordered-similar-keys` at 0.85 and `ordered-children` at 0.70.

## What was tried

| choice | result | kept |
| --- | --- | --- |
| `MemorySegment` (9baa2de) against `sun.misc.Unsafe` | hashed 0.75 to 0.80 against 0.86; ordered 0.33 against 0.39. The compiler also ran out of inlining budget in callers | `Unsafe` |
| `Unsafe` through constant method handles, against direct calls | no difference; direct calls draw a warning that fails the build | handles |
| Latching a crowded leaf by key, against whole leaves only: four threads, ascending keys, 1.5 µs of other work a call | 0.77 to 0.86 against 0.47 to 0.48; 0.1 retries a call against 1.4 | by key |
| Nodes of 28 entries, against 60 | no difference | 60 |
| Prefetching a whole leaf at once, against only the lines that the search reaches | no difference | the lines reached |
| Not prefetching the entries that an insert moves | 7% slower | prefetching them |
| Keeping the place in the leaf in the hint | 7% faster | yes |
| Loading all of a node's lines at the start of a search | a quarter faster without a prefetch, 8% slower with one | only after several searches with no hint |
| Leaving the search of a bucket at the first match; always prefetching its overflow line | no difference | no |
| Copying up to 64 bytes word by word | 4% faster, which is within the noise | yes |

Only the first of these losers was committed; the others were changes of a few lines. `Unsafe` needs no JVM flag on JDK 25,
but prints a warning without one, and a later JDK will refuse it. `Memory` is the only class that would change.

Not built: latches in a striped array beside the tables, which makes splits simple but adds a contended line to every
operation; and leaves with gaps and a directory in their first line, which would load two lines instead of about five.

## How it is tested

`SharedTablesTest` runs random calls, with undos, on four workers, and replays their log on a `TreeMap`. It does so in turns on
one thread and on real threads. `TableAccessTest` states each promise, and `BucketRacesTest` aims at narrow windows.
Lincheck and jcstress were not tried.

29 rules were then broken one at a time, such as "a split passes on its latches", "a descent checks the parent's version"
and "a peek checks the version afterwards". The first round missed five. New tests catch two of those, and `MemoryTableTest`,
which that round left out, catches two more. In two of the 28 that are caught, the tests hang instead of failing an assertion.
**One was not caught** until [a test held the thread up](bugs/f5-rules-that-no-test-guarded.md): dropping the second read of the directory in `Cursor.readBucket`. It matters only if a thread is
held up between two adjacent loads while a segment is freed and used again.

## Wrong guesses

- **That a tree's cost was its cache lines.** Halving the nodes changed nothing. About two thirds of the time is computation.
- **That a bucket of one line would beat the old index.** Prefetched gets are as fast or faster, but writes are slower, and the
  profile shows no single cause.
- **That maintenance could count all fresh space as the writers' debt.** Its own moves then fed the debt, and steps after a drop
  took 2.4 ms at p99.

## Still weak

- Keys that fall in many groups and share 100 bytes within each (`--keys SIMILAR`) tie in the inner nodes, and those ties are not
  prefetched. Such an ordered table runs at a quarter of a hashed one.
- A scan needs a whole leaf, so one that keeps meeting appenders depends on its call being run alone.
- A leaf that is emptied while others hold its neighbours for eight batches stays until a neighbour shrinks.
