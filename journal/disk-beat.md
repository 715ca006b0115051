# A beat for the disk log, under a heavy memory load

**Result.** The wave's top rate is back at that of 0.7.0. It had fallen by up to a quarter when disk commits [stopped waiting for a beat](disk-batches.md).

## The problem

Nine nodes of three cores ran the wave with TLS on a quiet machine, for 16 s after 3 s of warm-up. A trial build timed each batch of calls on the lock manager. Each row is one run, and all are of one host.

| | thousands a second | p50 / p99, ms | µs on the lock manager | in the queue, in the open entry, until the commit, until the answer, ms | safepoints a second |
| --- | --- | --- | --- | --- | --- |
| 0.7.0, with 8,192 calls open | 592 | 11 / 41 | 4.62 | | |
| fad741e34, the same | 451 | 13 / 60 | 6.38 | 7.5, 2.0, 4.1, 1.2 | 176 |
| 0.7.0 at a fixed rate | 450 | 4.4 / 25 | 6.07 | | |
| fad741e34 | 450 | 5.6 / 41 | 6.43 | 0.8, 1.2, 2.4, 0.5 | 252 |
| The same with no disk commits | 450 | 3.3 / 10.5 | 5.33 | 0.1, 0.7, 1.3, 0.2 | 4 |
| The same with them, and memory beats of 2 ms | 450 | 6.2 / 43 | 6.30 | 1.2, 1.5, 2.5, 0.4 | 249 |

So 300 disk commits a second, under a thousandth of the calls, decided the tail. Each was a batch of its own. That meant eight sends, a flush on every node, and a safepoint for the publish, for which the loop waited 5% of its time.

## The change

Above 75,000 positions of the memory log a second, a small batch waits for a beat that grows with the square of that rate, up to 16 ms (b0ac45613). A batch of 16 commits or 64 KiB does not wait, and none does while a call waits for a lock.

| option | why not |
| --- | --- |
| A fixed beat | Under a light load it is most of a disk commit's latency |
| The threads' load as the signal | Threads stay spread for up to half a minute after a burst, and the simulator has no such load |
| Publishing without a safepoint | The cache of disk rows has no latches. Not built |

On a second, slower host, with 8,192 calls open, the new build made 521,000 a second at 5.21 µs, and 0.7.0 made 515,000 at 5.43. That is one run each. Safepoints fell to 64 a second.

**The cost** is up to 16 ms more for a disk commit while the memory load is that high. It was not measured apart from the other delays of a full node.

**The tail at a fixed rate did not recover.** At 450,000 that host was 87% full, and a usual second had a p99 of 14 to 23 ms. See [the compilers' turns](compilers-turns.md).

## Wrong guess

That the direct copies to four followers were the cost. Above 160,000 a second entries go by one relay.
