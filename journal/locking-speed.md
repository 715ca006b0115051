# The speed of transactions that take locks

> **Overturned in part.** Interactive transactions [check their reads at the commit](checked-reads.md), [workers take the locks](one-life-for-every-call.md), and recent writes [lie on a tape](recent-writes.md).

Two goals were missed: 20,000 disk and mixed commits a second with the wave's p99 within 10 ms (it was 71), and 60,000 interactive admissions (54,000).
Much of both misses was the driver's growing heap and a busy host. The unchanged server, measured again under a profiler, had a p99 of 14 ms.

## What survives a young collection

The lock manager collects four times a second under the disk load, so a pause of 3 ms is the wave's p99. Two things made pauses long.

**Recent writes.** Each published disk row stayed in a `TreeMap` for up to half a second: 10,000 rows of four objects each, copied by two collections.
Keeping them for less time would starve a long request, whose earlier fetches are good only while the writes since then are kept. They now live in
an ordered table off the heap, and take their room from the row cache. The usual pause went from 2 to 9 ms to about 1 ms.

**Dead locks.** A released lock still pointed to its neighbours. Every interactive admission locks its lease's row, so one dead lock in the old generation
kept all later ones alive, with their transactions. The collector had a fifth as much CPU as the loop. The fix is two assignments; its effect alone was not measured.

## Steps

`bench measure disk`, nine nodes and the driver on 24 cores, one run each. All reached 19,900 to 20,000 disk commits a second.

| | The wave's p99, ms | The disk commits' p99, ms |
| --- | --- | --- |
| 95c25c3, under a profiler for half the run | 13.8 | 168 |
| Recent writes off the heap | 8.4 | 182 |
| [Less rewriting in RocksDB](stores.md#what-rocksdb-rewrites) | 6.1 | 97 |
| c1fbdfd, with other work on the loop | 4.5 | 68 |
| bed66ca | 3.6 | 57 |

The disk commits' own tail is probably the one disk that nine nodes flush their tables to at the same moment: a single node has a p99 of 2 ms at that rate.
At `--disk-rate 40000` the cluster keeps up, but the wave's p99 is 39 ms.

Taking a lock used to descend the tree twice and build three lists and bounds that were seldom used. With one descent, and no sets or closures until somebody waits,
interactive admissions flat out on distinct keys rose by 4 to 23% in six alternating pairs (c1fbdfd; three nodes and the driver on 8 cores, 120,000 to 201,000 before).

## What limits interactive admissions now

One client ID gets 0.6% of the admissions, and its lock is held from the first answer, which waits for the memory log, until the client's commit arrives.
That is over a millisecond. `bench measure interactive --seconds 4` found 93,000 a second at 592078a and 108,000 at bed66ca; a little above that p99 jumps from 9 ms to 200
while the median stays near 3, which points to that one line. Answering a read before its
log round would halve that time on other keys but not on this one, where the row just read is the previous holder's uncommitted write; and an attempt is promised only committed rows.

## Whose clock gives the age

Wound-wait compared a client's wall clock with the lock manager's, so a client 60 s ahead lost 46 attempts in a row and failed at its deadline. Capping an age at the
lock manager's own time does not help, since each retry would be born anew. Sending the time since the first attempt would be exact, and needs a new version of the protocol.
Instead the lock manager keeps the greatest lead that it has seen in each client's ages, which a first attempt shows in full, and subtracts it. What remains is a client whose clock is set back while it runs.

## With several workers

Everything that takes locks still runs on the loop, now with the gate shut. At first that made it slower than in 0.2.0. The figures below are single runs of three nodes
on a machine that was busy with other work, each beside 0.2.0 at the same moment unless it says otherwise.

**A hot counter that mixed transactions lock.** Each blocked write was decoded, handed to the loop, and run again there at every release. It now waits on its worker.
Making the whole session wait in order would be cheaper still, but its other calls would wait for a flush, and it could stand before the very commit that frees the lock. That was not built.
Waiting on the worker alone lets a queue of mixed transactions starve the writes, since the loop takes the lock again before the gate opens. So the next in line waits 2 µs for each blocked write, up to 4 ms.
With 100 mixed transactions a second, the counter kept 0.97 of its rate (779,000 against 805,000, one after the other). On a machine twice as busy it kept 0.81, and a counter in every second call kept 0.36;
the plain rate itself swung by a factor of two within that run.

**Interactive admissions**, flat out on distinct keys:

| | Against 0.2.0 |
| --- | --- |
| Handed calls run together, with a lookahead and one wake-up for each worker | 59,000 against 90,000 |
| At most 96 in a pass, and fewer searches of a transaction's own locks | 51,000 against 78,000 |
| The last part runs on the worker | 64,000 to 70,000 against 58,000 |

The first two guesses, wake-ups and cache misses, were each about 15% of the loop, and removing them did not close the gap. The profiles of the two releases had the same flat shape, and the heap's size made little difference.
The cause of that gap was not found. What helped was to do less: the commit of a transaction that has only read took several locks and kept private rows for no reason, since it runs in one step.
Twice the rate of 0.2.0 was not reached. The first part, the lock table and the release are still the loop's, and the one hot client ID described above still bounds the rate within 10 ms.

**Disk commits.** A worker held back every memory write of a session until the loop had taken that session's last disk write, to keep their order. That ties the wave to
the loop's queue, so it now does so only if both name the same memory table. Its effect alone was not measured. The loop's profile is flat, with nothing over 5%, and each commit makes about 20 KB of garbage;
a fifth of that was a copy for each follower, which is gone. 25,000 to 30,000 a second held in some runs and not in others, and 40,000 was not shown.

**Renewals and trimming** no longer shut the gate. A renewal reads a row that only the loop writes, and the recent writes are trimmed when a publish has shut the gate anyway.
