# Getting past the leader's link

> **Overturned in part.** [One controller](one-controller.md) chooses the delivery, and across racks a commit [reaches its majority directly](direct-delivery.md).

**Result.** Under load each entry of the memory log goes to one follower, which passes it on, and the followers take turns. The busiest of nine nodes then sends
about 245 B a wave transaction instead of 1,650, answers included. [A later entry](one-controller.md#the-leaders-link) has the rules.

## The problem

The leader sent every entry to every follower, so a gigabit link ended at 75,000 transactions a second. [An earlier trial](fan-out.md) doubled that with pairs, but a dead
relay silenced its partner for 200 ms, and it was dropped.

## How it was measured

First with `scripts/capped-links` on one machine, where nine nodes carried 30,000 a second over links of 100 Mbit/s. Then on nine virtual machines of six AMD EPYC cores, and one
for the driver. Their network is tunnelled: a round trip takes about 3 ms, the tunnel took three quarters of a core on the leader, and commits pause for up to 50 ms with no fault.
So the latencies say little of a real LAN. A cap covered all of a node's traffic, its clients' too. Bytes are those of the network device.

| Every link at | Build | Offered, thousand a second | Carried | p50 / p99, ms | The busiest node's bytes a transaction |
| --- | --- | --- | --- | --- | --- |
| 500 Mbit/s | 0.2.0 | Flat out | 37, 36 | | 1,740, 1,787 |
| | 46d6e1a8 | 150 | 150, three times | 14 / 32, 13 / 91, 10 / 59 | 248 to 253 |
| 1 Gbit/s | 0.2.0 | Flat out | 76, three times | | 1,647 to 1,651 |
| | 181994c0 | 300 | 300, four times | 17 / 386, 25 / 308, 26 / 438, 17 / 128 | 281 to 292 |
| | 46d6e1a8 | 300 | 300, three times | 20 / 220, 16 / 165, 543 / 1,146 | 242 to 249 |
| | 1d425c14 | 300 | **About 240**, 300, 300 | A backlog of 4 s; 25 / 201; 20 to 84 by the second | 318, 242, 246 |

The new runs were 20 s over 300,000 devices, and those of 0.2.0 10 s. The first three runs of 181994c0, and those at 500 Mbit/s, alternated with 0.2.0. No follower began a copy in any run, and no run that
reached its end had a wrong answer. The first and last runs of 1d425c14, and the second of 0.2.0 at 500 Mbit/s, were stopped before their final check.

**300,000 a second is at the edge of these machines,** with the link only 60% full, and no run came near a p99 of 10 ms. The machines also slowed over the 40 minutes: 0.2.0's median at 10,000 a second rose from 5.2 to 7.2 ms.
In each run of 1d425c14 the lead moved once before timing began, because the loaded leader took its network for lossy.

The new nodes ran with `--workers 2`. With the one worker that six cores get by default, that worker was 89% busy, and 300,000 a second fell behind in both runs.

## The three deliveries

At 60,000 a second with no cap, one run of 10 s each, with fixed deliveries. Pairs did not yet get small entries, and their run was cut short, so its figures are of its last second.

| | 0.2.0 | direct | paired | rotating |
| --- | --- | --- | --- | --- |
| The leader's bytes a transaction | 1,691 | 1,688 | 884 | 281 |
| The busiest follower's | 2 | 3 | 204 | 185 |
| p50 / p99, ms | 6.1 / 9.6 | 6.0 / 10.1 | 7.4 / 13.4 | 6.8 / 10.7 |

**A wrong guess.** Pairs were expected to cost no latency, since the four relays make a majority, and at first they were chosen from 35,000 a second. But a commit then waits for the
slowest of four instead of the median of eight. So the leader now stays direct while that fits a gigabit, and pairs keep a narrow band, and racks.

**Light load** stays direct, with the same messages as before. With no cap, in two pairs of runs at 10,000 a second, the median was 5.7 and about 7.8 ms against 0.2.0's 5.2 and 7.2. At 60,000 it was 6.0 and about 8.3, against 6.1 and 8.3.
The half millisecond was not traced; the whole request path also differs between the two.

**On loopback** a node stays direct. Five nodes at 200,000 a second, one run each on a machine at a load of 60, in percent of a core:

| | direct | paired | rotating |
| --- | --- | --- | --- |
| The leader's writer threads | 19 | 13 | 10 |
| All nodes' writer threads | 19 | 25 | 25 |

Relays spare the leader's writers, but they add work in all, and a hop through a follower that is busy applying. Nine nodes at full speed on loopback were not compared.

## Small entries instead of stripes

A relay sends an entry seven times, which for 128 KiB takes 7 ms of a gigabit link. Cutting entries into stripes would hide that, but needs reassembly and a second kind of
resend. Proposing smaller entries does the same with neither, for more acknowledgements. At 300,000 a second on 1 Gbit/s, one run each:

| Entry | 16 KiB | 32 KiB | 64 KiB | 128 KiB |
| --- | --- | --- | --- | --- |
| p50 in a calm second, ms | 12 | 13 | 17 | 22 |
| CPU-seconds for 100,000 | 3.5 | 3.4 | 3.1 | 3.1 |

Spare stripes, which would hide a late relay altogether for a seventh more bytes, were not built.

## How long to wait for a relay

The follower asks, because only it can tell a gap from its own slowness: a follower that pauses causes no resend. It must not ask too soon, since each resend loads the very link that is short.

| The wait, at least 4 ms | The leader's bytes | p50 at 300,000, ms | Longest time with no commit, in the second of a fault |
| --- | --- | --- | --- |
| **Twice the longest recent wait** | 242 to 255 | 13 to 20, and once 543 | Frozen: 11, 46, 47 ms. Killed: 62 |
| The mean wait and four deviations, as in TCP (181994c0) | 281 to 292 | 17 to 26 | Frozen: 43, 24, 26 ms. Killed: 38 |

The second was taken back in 4edeee4d for its bytes and its median. Later runs showed that the medians differed only as the machines did, so the bytes are the one reason that stands.

On this noisy network a failed relay costs tens of milliseconds, about as much as the network's own pauses. In the Raft tests, with hops of 0.2 ms, it costs under 10.

## Catching up, and the only spare

A follower that is behind needs more than a full stream, and a leader that is half full has no room for it. So the leader sends another follower only the range, and that one sends the entries.

The leader slows down for its only spare by delaying commits, which fills the window that already stops the workers. The first version judged by one period of 400 ms, and a test showed
that a follower which had paused for 250 ms then held up commits by 80 ms. It now takes two periods in a row. The same mistake made a single pause of 69 ms pass for a queue before the link.
The limit on uncommitted bytes first followed the last period's rate, so that a spell of delay could lower both in turn. A test shows that, and it now follows the best recent rate (1d425c14); on the machines no difference could be told.
Slowing down was tried only in the Raft tests, where a spare at four fifths of the speed stays within reach, and one at three tenths is not waited for.

## What an entry could save

An average transaction of the wave takes 208 B, counted over 300,000 of them:

| Values | Keys | The result, for a retry | Record header, client id, sequence, and other records | Lengths and table ids |
| --- | --- | --- | --- | --- |
| 98 | 60 | 23 | 20 | 7 |

Leaving out every result and header would save a fifth at most, and Deflate at its quickest level saves 30%. Rotation saves 85%, and the leader's link is then half full at the target, so the format is as it was.

## Copies

The leader copies an entry from the workers' batches into the open entry, from there into its array, and into the window and a buffer for each writer thread. A follower read it into a new frame and copied it out of that.
It now reads into one array for each connection. In a loop that did only those two copies, 128 KiB took 13 to 15 µs instead of 21 to 28. That would be 3% of a follower's loop at two million a second; it was not measured in a node.
