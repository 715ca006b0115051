# Cold rows: who reads them

This follows [disk tables that do not fit in memory](large-tables.md). The aim was 80% of what the nodes' disks can read, and quick refusals past that. **It is missed, and nothing was kept.** The design below made calls four times quicker below the limit, did not move the limit, and [lost under overload](#why-it-was-removed).

## The problem

Followers helped only once the lock manager's 32 readers were all busy and its line had stood for 3 ms. But a cold read takes about 50 µs of processor time, so its cores were full long before its readers.
On three nodes of two cores at 20,000 admissions and other calls a second, it used 1.9 cores and a follower 0.2. Two thirds of that was its readers, and half of theirs `pread`.

## The design

The lock manager keeps the first eight rows in flight. For each further one of its own, an idle follower in its rack may have four. Followers in other racks help only when the line stands, as before, since their round trip is longer than a read.
A follower has at most 16 questions open, which bounds the bytes on their way. One that has left a row out gets no early work for 5 s.

The answers are judged as before, so a follower that lags can waste time but cannot give a wrong row.

## Results

Nine nodes had three cores each, TLS and `1g`, and **shared one virtual disk**. The wave had 300,000 equally busy users of 500 B, and the tables' files were dropped from the page cache four times a second. The change was switched every 3 s within one run, and no answer was wrong.

| offered a second | before: p50 / p99 in ms | after | the lock manager's cores, before and after |
| --- | --- | --- | --- |
| 40,000 | 28 / 82, 29 / 83, 35 / 141 | 5.8 / 26, 6.5 / 24, 10 / 60 | 2.8, 2.4 |
| 60,000. The host took up to 7% | 203 / 583, 153 / 748, 75 / 505 | 349 / 2,041, 21 / 198, 47 / 140 | 2.8, 2.7 |
| Flat out: committed | 63,400, 66,300 | 62,200, 63,300 | 2.8, 2.8 |

An earlier run, with 500,000 users and no rule of 5 s, had 67,200 flat out against 58,500. Its first 14 s had the change on while all nine nodes merged files, and committed only half of the 40,000 offered. The old rule was not timed under those merges.

With the rows in the page cache but not in the node's, one run flat out made 153,000 a second against 125,000 on 0.8.0. At 60,000 the p99 was 19 ms on both, and the median 4.9 ms against 3.8.

Nothing was measured with a disk for each node, across zones, or with 40 GB.

## Why it was removed

It is the commits "Let nearby followers take most cold reads" and "Ask for a neighbour only while a read could begin". With them, `CollapseTest.soItIsWithColdReadsInAnyOrderOfEvents` failed: at ten times the peak, with timeouts of 300 ms, one order of events got 87% of the peak answered, where 90% are required.
Why was not traced. With the worse run at 60,000 and the unexplained one during merges, that outweighed the gain.

## What stands in the way

By itself such a disk gave 92,000 to 95,000 reads of 4 KiB a second, and 71,000 to 86,000 of 20 KiB, which is what a block of 16 KiB touches. Flat out the nodes made 47,000 to 58,000.
The lock manager's cores are full there. A call runs once more for each row that it misses, and the loop handles every row.

Past the limit, a call is refused at its first miss once the line is a second long. With 120,000 offered, 49,000 were committed, and the driver's retries took the median to 2.3 s. A shorter line [was worse](large-tables.md#options), so it was left.

## What lost

"Try blocks of 4 KiB for the disk tables" read 8 KB for a row in place of 20, at the same processor time. Flat out it made 77,000 a second and 71,000 reads, against 67,000 and 58,000, in one run each.
But it makes the index four times as large, which at 40 GB no longer fits in a small node's cache. For keys of several KB it would be up to 16 times as large, and [that has filled nodes before](bugs/n11-long-disk-keys-pass-the-memory.md). Both are estimates. The size would have to follow each store's keys, and that was not built.
