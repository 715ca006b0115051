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

## A sweep that does not wait for its commits

A lease of a million rows took 5.7 s to go beside ten million devices, and the aim was 0.1 s. Each 512 rows were listed by the loop, handed to a worker, and committed, before the next were listed. So a million rows took 2,000 round trips.

The lock manager's tables run ahead of its log, so a listing need not wait for a commit. The loop now deletes the rows in the step that lists them, while they are in its cache, and sixteen steps may be uncommitted.
Only deletes that meet a lock still go to a worker. A step stops the workers, so it is followed by a pause of 3 µs for each transaction since the last, up to 2 ms, and of at least a third of the step.

Three nodes ran on eight crowded cores, with no other calls. Each cluster ended three leases of a million rows of 150 B, and the builds took turns. Times are seconds until a scan finds no row.

| | 0.7.0 | now |
| --- | --- | --- |
| The first lease, on cold code | 3.2, 3.9, 3.7 | 1.8, 2.0, 1.8 |
| The second, with a watch | 1.5, 1.3, 1.5 | 1.2, 1.4, 1.4 |
| The third, with a watch | 1.4, 1.2, 1.3 | 0.9, 1.0, 1.0 |

Every watch got its million deletes with no gap. On loopback a round trip is short, so warm code gains little. The gain grows with the round trip: 30,000 rows at 10 ms took 610 ms in the simulator, and now take under 200 (`LeaseTest.aSweepDoesNotWaitARoundTripForEachBatch`).
Under the wave, `bench measure lease --nodes 3` took 2.0 s for its 250,000 rows against 4.7, in one run each on a very crowded machine. Ten million devices were not tried, nor was the cost to a wave at its peak.

**The aim is missed.** Each row still costs a delete on every node.

### A cheaper step

The walk now loads 16 KiB of lines ahead, and looks at one byte of each row. A row that was just listed is not read again before its delete, and its key is hashed once. A step takes 1,024 rows.

Three nodes of three cores ran the wave at 60,000 a second over ten million devices, on a quiet machine, with a profiler attached. Three leases of a million rows ended one after another, in one run.
Their rows were gone after 2.7 s on cold code, and after 1.5 and 1.6 s with a watch that got every delete. The 5.7 s of 0.7.0 were measured elsewhere, and these changes were not timed apart from the last ones.

The walk is about a third of the sweep's samples. It reads 2.6 GB, so on one thread it alone takes longer than the aim.

### Why not one record

With one record, readers would skip the rows of closed leases, and each node would reclaim them by itself. That was not built, because of what else must agree with it.

| | it would need |
| --- | --- |
| Watches | They promise each delete with its old row, in version order, and brokers act on those. The deletes would all have the record's version, so a node would have to hold every watch while it finds the rows, in an order that all nodes share, and a watch could not resume inside that version. |
| Counts, caps and checksums | Totals for each table and lease, kept by every write. Without them, even a scan for one row passes over a million. |
| Undo | A write over a hidden row finds none, but a rollback past the record must bring the row back. |

Hiding the rows but logging their deletes as now would be easy. A mirror and a read at the same version would then disagree, and a write over a hidden row would return no old row while its watchers saw one.
What could work is an event that says "this lease has ended" for clients that ask for it, with the deletes made up on the node for the others.

A second look found that the watches do not only make it hard. They set a price that no design avoids. If a read at some version misses a row, a watch must deliver that row's delete at or before that version.
So if a million rows go at once, every watch of the table gets a million deletes before it gets any later change, and its node must find them all first. A broker would hear of no takeover for that long, just when a zone is lost. Today those changes come between the deletes.
An event for the lease would spare that only to programs that keep every row and are rewritten for it.

| also considered | why not |
| --- | --- |
| A reader that meets a row of a closed lease has it deleted first | Everything would agree, and a look-up would never see such a row. But followers would pass those reads to the lock manager at its busiest, and a scan or a count would wait for the whole sweep. |
| A record for each range of hashes, which every node deletes by itself | It spares 30 B a row in the log, and every node would walk its heap. |
| A note in each chunk of the large leases that it has | It spares the walk only for a lease whose rows were loaded together. A broker's are in every chunk. |

What is left to gain without a change of meaning is to walk and delete on all of the workers' threads.
