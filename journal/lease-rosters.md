# Finding the rows of a lease

## The problem

In release 0.2 a row named its lease and nothing pointed back. Ending any lease, even an empty one, searched every table that had held a leased row,
with the workers shut out. Whatever replaces that must cost a write next to nothing. The wave writes every row under one of nine leases from many
threads, and another user may have 100,000 leases of a few rows each.

## Options

Only the last was built. The others were rejected by reasoning.

| option | why not |
| --- | --- |
| Count each lease's rows | It spares only empty leases. |
| A secondary index on the lease | It costs [what an index costs](derived-indexes.md), on every leased table. |
| A linked list through the rows | A delete writes two other rows, which other threads may hold. |
| A slot for each row in its lease's array | It is exact, but changes the row's layout, and each delete writes to a cold slot. |
| A Bloom filter of leases for each page | It fills up as rows change, and is not in proportion to a small lease. |
| **A list of addresses for each thread and lease, weeded when it is full** | Chosen. |

A write appends an address to the writing thread's own list, and a delete does nothing. A stale address is safe to read, because a block keeps its
boundaries until its chunk is given back, and each address carries the life of its chunk. A lease that reaches a 256th of all rows drops its lists,
since a search is then in proportion to it. So the wave pays one lookup in a small map, and no memory.

## Numbers

These come from a machine that was busy with other work, and show only the size of each effect. `io.twinlog.bench.tables.UpkeepBenchmark --leases N`
puts and deletes at random among two million keys, on one thread. It is started [like the table benchmark](shared-tables.md).

| leases | ns a write, median (best rounds) | B a row |
| --- | --- | --- |
| none | 155 (124) | 145.9 |
| 9 | 139 (125) | 145.8 |
| 1,000 | 188 (148) | 160.1 |
| 100,000 | 220 (203) | 164.4 |

Beside two million other leased rows on three nodes, a lease of ten rows was gone in 4 to 11 ms. With the search it took 270 to 600 ms.

## Wrong guesses

- An append looked free. Among 100,000 leases it missed the cache twice, and a write took 530 ns. Appends now wait in a buffer of 64 and are
  made together, which gave 300 ns in the same run.
- The first sweep paused 250 µs after every 128 deletes. On an idle cluster a lease of two million rows then took 10 s, where it had taken 5.
  The pause now follows the number of transactions since the last step.

## One way to find the rows

A very large lease had a search of its own, which scanned the tables by key beside the workers and had its own rounds and retries. Ending 250,000 rows took 1.9 to 2.1 s on a good day.

| option | why not |
| --- | --- |
| Rosters for every lease | The wave would pay what 1,000 leases pay above, on every node: a fifth more for a write, and 14 B a row. |
| No rosters, and a walk through the heap, with a filter of leases for each chunk | Among 100,000 leases the filters fill up, and a trickle of small leases would keep the loop walking. |
| **When a large lease ends, list it again, and refill its roster from a walk through the heap** | Chosen, and the only one built. |

The walk (`memory.HeapWalk`) reads blocks in the order of their addresses. A row that moves behind it is enrolled by the move, and a row whose delete fails stays in the roster. So the sweeper knows only rosters, and `LeaseSearch` is gone.
Deletes come 512 at a time, since each lease waits for a commit between them.

In one run each of `bench measure lease`, the rows were gone in 1.26 s against 1.86 s for release 0.3.0. The wave's p99 meanwhile was 10.8 ms against 9.5.

## What is left

- A lease that was once very large costs a whole walk when it ends, however few rows it keeps. Those that end together [share one](coming-back.md#the-second-attempt-at-a-lost-zone).
- Each step of a walk shuts the gate.
- A listed lease's other rows wait while one of its deletes waits for a lock.
- The map from lease to list is on the heap, at about 40 B for each lease and thread that has written under it.
