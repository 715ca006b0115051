# Index entries that lie in their rows

## The problem

In release 0.2 an entry of a memory index was a row of a hidden table. It copied the row's key, went through the log as an image, and was built
in several small arrays that the lookahead did not cover. One index cost two thirds of the rate or more, and 65 to 128 B a row. The targets were a third
of the rate, and 24 B beyond the indexed columns.

## Options

| option | B a row beyond an `int64` column | outcome |
| --- | --- | --- |
| Copies as before, but prefetched and built in reused arrays | 56 with a key of 24 B, and more with longer keys | Built in `5243e2cf`, and replaced in `6959f47c` |
| A block of its own with the columns and a pointer | About 33, by calculation | Not built |
| The leaf points at the row, and each comparison parses it | About 9, by calculation | Not built. A search would read values that another thread is overwriting, so every write would have to latch every index |
| **Four bytes and the columns at the end of the row's block** | 24 to 25 | Chosen |

Such an entry never changes, and its key goes on with the row's own key, so the tree's code differs only where it reads a key. An update that keeps
the columns and the row's size touches no index. A row that moves takes its entries along.

Entries cannot be separate images any more, so each node derives them from the rows. An image of an entry now only says that a row should have
one. That needs no order with other writes, which lets followers apply on several threads, and serves builds and nodes of release 0.2 alike.

## Numbers

`twinlog bench measure shapes --nodes 3 --devices 1000000 --seconds 2 --shape index`, three times each in turn. The machine was overloaded by other
work, and the three builds differ in other ways too. The bytes are exact, but **the rates do not tell the builds apart**.

| build | rate, as a share of the rate with no index | nodes' CPU seconds for 100,000 calls | B a row, against 153 |
| --- | --- | --- | --- |
| `ece6093d`: workers, and the old indexes | 0.61, 0.54, 0.47 | 0.71, 0.78, 0.77 | 217 |
| `017ef99d`: copies, prefetched | 0.58, 0.65, 0.60 | 0.80, 0.92, 0.59 | 217 |
| `536575ae`: derived | 0.64, 0.79, 0.46 | 0.76, 0.78, 0.75 | 185 |

So the choice rests on memory, and on the log's bytes. Longer runs gave 186 B, which misses the target by one. Of those 33 B, the entry takes 16
and the tree 17, since its leaves are little more than half full under churn.

Two thirds of the rate is not shown. On one thread (`io.twinlog.bench.tables.UpkeepBenchmark`) a write takes 155 ns in a hashed table, 384 in an ordered one, and
751 with an index, and every node pays that. In a follower's profile the batched descent of the tree is 38% of applying, changing the leaves 17%, and
finding the old entries 10%. The descent is spread over its cache misses and four levels, with no step above a tenth.

## What else was tried

- Loading six lines of each node at once, before its binary search, made no difference that the noise let us see. It was not kept.
- A unique index searched the tree again after each insert. The neighbours' tags in the leaf now settle most cases. Its gain was not timed.
- A dropped index left its bytes in the rows, which an existing test caught. `RowTrimmer` now rewrites them in the background.
- A build gives every row a new block. For a million rows it took 7.2 s against 5.4 s, before its entries were prefetched.
- A run that outgrew its allowance was let go on if the permit for large runs was free (`084ba3a1`). That passed over the callers in line, and
  `FairnessTest` failed. Now a program that was large last time asks for the permit first.

While an index is being built, nodes can differ in which older rows have entries, so `verify` leaves it out until it is ready.
