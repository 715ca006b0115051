# Where a call's time goes at high rates

> **Overturned in part.** A queue of calls no longer starts rotation across racks by itself: [the two ways take turns, and the better is kept](where-the-time-goes.md#what-each-change-gains).

**Result.** One search on 7a1a78265, with runs of 8 s, ended at 192,000 a second with round trips of 1 ms, and one on loopback at 330,000. That is 58%, so **the aim of 80% is missed**. So are the aims at 60,000 a second.

## The problem

The highest rate within 10 ms should be 80% of loopback's when every link takes 1 ms. Above 160,000 a second the leader's four copies passed 1 Gbit/s, and the followers took turns as relays.
That adds a hop, and at 150,000 it already took p99 past 10 ms.

## How it was measured

A trial build of fad741e34 stamped one call in 64 in the client and the lock manager, and changed its settings every second. Nine nodes had three cores each, with TLS and a million devices.
Each cell is of about four seconds of one run. The heirs were warming up for much of the time, and the relays that delay the links shared five cores with the driver.

## Four copies or one

Cells are p50 and the median second's p99, in ms.

| | rotation | rotation, more in flight | four copies |
| --- | --- | --- | --- |
| 1 ms, 150,000 a second | 7.1 / 11.0 | 6.9 / 10.3 | 6.0 / 8.5 |
| 1 ms, flat out with a fixed number of calls open | 385,000 | 392,000 | 439,000 |
| Loopback, 300,000 | 3.2 / 7.6 | 3.2 / 6.3 | 3.5 / 8.2 |
| The leader's cores then | 2.35 | 2.42 | 2.62 |
| Loopback, 450,000 | 4.7 / 16 | 4.7 / 12 | 12 / 37 |
| Loopback, flat out | 570,000 | 530,000 | 499,000 |

Three more copies cost the leader 0.9 µs a call, mostly in the kernel. That is worth paying for a long hop while it has time to spare, and never for a short one.
So across racks the leader now sends up to 8 Gbit/s itself, and falls back to 1 Gbit/s whenever calls have queued for 10 ms. In one rack nothing changes.

| other rule | why not |
| --- | --- |
| A higher fixed limit | The right one depends on the machine, and past it the leader collapses |
| By the measured round trip | On loopback a loaded node's probes take as long as a zone's |
| Let `NarrowLink` find the limit | It remembers an overload for up to a minute, and then allows only half |

On links of only 1 Gbit/s, the leader now finds that out by a queue, as it does for narrower ones.

## Hop by hop

A second trial, of b4b47fe20, had no warm-ups, and about five seconds for each cell. These are means in ms, without the slowest tenth.

| | 1 ms, 300,000, four copies | the same in rotation | loopback, 430,000, rotation |
| --- | --- | --- | --- |
| The driver's lane and the client's nap | 1.0 | 1.0 | 0.85 |
| To the lock manager and back, with its queue and its answering | 2.3 | 2.4 | 0.95 |
| From the batch's start until the loop has it | 0.4 | 0.35 | 0.4 |
| Until the beat | 0.3 | 0.8 | 0.35 |
| Until the first follower has the entry | 1.0 | 1.2 | 0.35 |
| Until the fourth has it | 0.5 | 1.6 | 0.6 |
| Until the leader has their answers | 1.2 | 1.2 | 0.35 |
| p50 | 6.6 | 8.4 | 3.75 |

The first two rows are differences between medians. The network needs 2 ms, and no one stage holds the other 4.6: each wait for a busy thread adds 0.3 to 0.7.
At 3.4 ms and 60,000, the first trial had 2.0 ms each way for the client, against 1.7, and 0.5 for the queue, the run and the answer. The beat, the commit and the client's nap share the rest; the heirs' own calls spoiled those stamps.

## Short passes, and what else was tried

Cells are p50 and the median second's p99, from that trial.

| | 1 ms, 300,000 | loopback, 430,000 | kept |
| --- | --- | --- | --- |
| As it was | 6.6 / 11.5 | 3.75 / 9.8 | |
| **A thread returns to its sockets and the log after 0.2 ms, and a worker runs one batch where it ran four** | 6.5 / 10.3 | 3.55 / 8.4 | Yes. The leader used no more time. Flat out it was not timed |
| One copy for each rack, or two in one rack, each to a fixed relay | 6.9 / 12.0 | 3.8 / 10.0 | No |
| A fixed beat of 0.5 ms | 6.2 / 11.2 | | No |
| A fixed beat of 1 ms | | 3.6 / 8.7 | No; see below |
| A fixed beat of 2 ms | 7.5 / 12.1 | 4.5 / 10.0 | No |

A fixed 1 ms ties with `Pacer` under a heavy open load, or beats it. It still [costs closed loops and light loads](one-beat.md), which were not timed again, so `Pacer` and `SerialCaller` stay.
Without its nap the client gained 0.1 to 0.4 ms of median at 60,000, and cost the lock manager 0.4 of a core and the driver 0.8. So the nap stays.

**A wrong guess:** that collections set the tail. The leader stopped for 4 ms about every other second, and without the calls near those stops p99 was 11.0 ms in place of 11.5.

## Why the search ends so far below the peak

Both searches failed at every rate that they tried in the first 10 s or so after running flat out, and held every later one. On loopback 342,000 had a p99 of 15 ms, and 330,000 had 6.7 half a minute later.
Across zones 198,000 had 23 ms, and 192,000 later had 8.0. A failed rate is a ceiling, so the search measures the cluster's first minute. Without warm-ups, the trial had a p99 of 10.3 ms at 430,000.
The heirs' warm-ups and the compilers fall in that time. Their shares were not measured, and nor was whether `NarrowLink` still kept the leader rotating.

## At 60,000 a second

One run of 10 s each on 7a1a78265, with 200,000 devices, while the heirs were warming up. Cells are p50 / p99 in ms.

| round trip | memory | disk | current reads |
| --- | --- | --- | --- |
| 3.4 ms | 10.9 / 17.1 | 21.7 / 31 | 10.7 / 33 |
| Loopback | 2.2 / 6.4 | 4.4 / 10.5 | 2.2 / 8.9 |

So across zones the shorter beat shows no gain over [the earlier runs](direct-delivery.md#what-each-change-gains). What it costs in processor time was not measured.

## Smaller changes

These follow from the stamps and the code, and were not timed by themselves.

- A rack's way in sent its two copies before its own acknowledgement, for which the commit waits. The control lane is now written first.
- The leader and the relays sent to the nearest follower first. The distant ones now come first, since each copy of a large entry takes about 0.1 ms.
- The beat fell to 1 ms only from 256 calls to an entry, and only if the loop happened to wake then. `Pacer` now sets it, to the time in which 48 calls arrive, between 1 and 2 ms.
