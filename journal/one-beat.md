# One rule for beats

**This is not in the product.** The code is at 9825110d, and the next commit takes it out. It costs processor time and some of the peak, and `WakeUpsTest` and `BeatsTest` had to be changed for it, which nobody else has checked. The text describes that code.
Timed again [by itself across zones](direct-delivery.md#what-each-change-gains), a shorter memory beat gained at most 0.5 ms of 11, so `Pacer` and `SerialCaller` stay.

## The problem

[Beats](beats.md) of 2 and 20 ms saved processor time, but a disk commit's p99 on loopback was 27 ms. They also needed three parts to find the callers whom such pauses would slow: `Pacer`, `SerialCaller` and `CommitChains`.

## The rule

After a proposal, the next waits 0.25 ms for each caller beyond the first, up to 1 ms. In the disk log it waits 1 ms for each, up to 2 ms (`Beat`). The pause counts from the proposal,
so a caller who waits for each answer spends most of it waiting anyway. The three parts are deleted; 44efec17 has them.

## What was tried

The [trial build](direct-delivery.md#the-first-trial-gained-nothing), on loopback at 60,000 a second, with about 4.5 s for each row. Cells are p50 / p99 in ms. The cores drifted by about one within the run.

| beats, ms: memory and disk | memory | disk | cores of all nine |
| --- | --- | --- | --- |
| 2 and 20, adaptive | 2.5 / 5.3 | 11.0 / 26.4 | 3.1 |
| 1 and 4, adaptive | 1.9 / 4.8 | 3.5 / 10.1 | 5.6 |
| 1 and 4, fixed | 2.0 / 4.6 | 3.5 / 8.6 | 6.0 |
| 1 and 2, fixed | 2.1 / 6.2 | 3.6 / 11.3 | 6.1 |
| 1 and 1, fixed | 2.0 / 3.8 | 3.4 / 6.1 | 4.9 |
| **1 and 2, fixed, and a disk commit's two memory entries keep to the beat** | 2.0 / 3.8 | 4.2 / 6.7 | 4.2 |
| 1 and 2, fixed, and clients that do not nap | 1.5 / 3.9 | 2.8 / 7.1 | 4.9 |
| 0.5 and 2, fixed | 1.5 / 3.3 | 3.1 / 5.8 | 5.0 |

The fixed rule against the adaptive one, in calls a second, with those two entries still sent at once: 8% more for 4 callers in a closed loop, 8% fewer for 16, 6% fewer for 64, and 10% fewer flat out.
That is not a tie.

## Two things that had to follow

A follower's rounds of applying began 1.5 ms apart, to be just under a beat. With beats of 1 ms that woke it again for each. And at 0.14 ms for each caller, a load of 8,000 a second barely holds its beat.
With these, and the two urgent entries, a follower in `WakeUpsTest` woke 2,850 times a second. It now wakes 1,330 times, against under 950 with the long beats.

## What it costs

- More entries and more flushes at light load: 300 disk commits a second now get a flush each, where five shared one.
- A serial caller beside an open load keeps to that load's beat, so it makes at most 1,000 calls a second. It made 1,330 in the simulator.

## Both changes together, against 0.7.0

Nine nodes with TLS, 200,000 devices and 60,000 a second. Each cell is the median in ms of three alternating runs of 8 s on cold nodes, before and after. No answer was wrong.

| round trip | p50 | p99 | disk p99 |
| --- | --- | --- | --- |
| 3.4 ms | 17.1, 11.2 | 29, 19 | 66, 38 |
| 1 ms | 8.5, 6.3 | 19, 18 | 46, 36 |
| Loopback | 3.1, 2.3 | 7.4, 9.3 | 31, 17 |

No target was met. Processor time rose by about a quarter, and in one pair of runs the peak fell from 474,000 to 395,000.
The limits of `WakeUpsTest`, `BeatsTest` and `HotRowTest` were loosened for it, and its new `FlowTest.aLeadersNarrowLinkIsTriedEverMoreSeldom` fails, untraced.
Not measured: the routes alone, the highest rate within 10 ms, a failover, an upgrade, and the bytes between zones.
