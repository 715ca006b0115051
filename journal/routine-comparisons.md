# Routine comparisons of the disks

## The problem

A disk row that is wrong before RocksDB sums its block raises no doubt. It was served, and copied, until an operator ran `verify`. [Finding divergence](divergence.md) had left the disk tables without slices that go round,
and [disputes](disputes.md) had turned down a `verify` after every copy for its cost.

## The options

These were weighed on paper, and the last was built.

| option | why it lost |
| --- | --- |
| Run `verify` on a timer | Its walk through the memory tables stops every node's workers 500 times a second, and the marks go round those tables anyway. It reads the disk flat out |
| Slices of the disk, each at a mark of its own | No long snapshot, and a failover loses nothing. But it is a second way to compare, with its own messages. Its cursor is a row's key, which must not outlive a drop in any log. And no slice shows that a whole copy is sound, so a copy would never get its own vote |
| A full comparison without the memory tables, read slowly | Chosen. It adds one kind of mark, and votes, disputes and rebuilds stay as they are |

`RoutineComparisons` begins one 10 s after a lock manager takes office or sees a new disk among the voters, and again after a rest of four times its length, or a minute. A seat reads eight pages of 256 KiB, or 2,048 rows, each quarter of a second.
An appeal or a `verify` ends it and begins a full one.

## What went wrong on the way

- A returning seat was first known by its name. A small disk is replaced and copied between two looks, so it is now known by its id too.
- A snapshot's scan ended the store at a bad block. Two seats with bad blocks that no client reads would then have given up their votes in one comparison. It now reports such damage as unread, which is mended when the seat can be spared.
- It may not run beside a dispute, since it would take one about a memory table for settled.

## What it costs

Three nodes and the driver shared eight cores of a busy machine, under a wave of 30,000 a second. The disk held 1.2 million rows, and the change log of their loading. One comparison took 81 s. It is one run, and the latencies are the medians of each second's figures.

| | before | during | after |
| --- | --- | --- | --- |
| The wave's p50, in ms | 4.3 | 4.3 | 3.9 |
| Its p99, and that of the worst second | 15.8, 34 | 15.4, 37 | 11.5, 31 |
| Cores of the lock manager, without compilers | 1.18 | 1.17 | 1.13 |
| Of those, the thread that reads | 0 | 0.02 | 0 |
| Cores of a follower | 0.21 | 0.37 | 0.24 |
| Of those, its loop | 0.16 | 0.19 | 0.18 |

The wave's latency is within the noise. A follower used 0.14 of a core more, of which its loop accounts for little. The rest was not traced, and may include RocksDB's compactions.

The snapshot keeps overwritten and deleted rows on the disk until the comparison ends, which is a fifth of the time.
