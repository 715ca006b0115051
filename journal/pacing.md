# When an entry is proposed, and when answers leave

> **Overturned in part.** The pause of 250 µs between entries gave way to [beats](beats.md).

## Tiny entries

At 60,000 transactions a second the lock manager's loop was 91% busy, though it can do ten times as many. A quarter of its time went on waking other threads and a quarter on
reading acknowledgements. It proposed whenever fewer than two entries were in flight, so a quicker round only ran more often ([fan-out](fan-out.md)).

`bench measure wave --devices 200000 --users 20000 --seconds 5`, nine nodes on 24 cores, one run each. The options were settings in one uncommitted build.

| Rule | p50 / p99, ms | Loop | Its two writers | CPU-s for 100,000 |
| --- | --- | --- | --- | --- |
| Two entries in flight | 0.63 / 3.1 | 91% | 53% | 13.3 |
| One in flight | 0.67 / 1.3 | 86% | 40% | 11.6 |
| **Two, at least 250 µs apart** (b9b30e6) | 0.72 / 1.3 | 78% | 29% | 10.4 |
| Two, at least 500 µs apart | 0.93 / 1.6 | 67% | 17% | 9.6 |

The first row's p99 was 1.1 and 1.9 ms in other runs, so the gain is CPU, for 0.1 ms of median. One entry in flight would add up to a whole round trip on a
slow network, where the pause adds nothing. The pause is 40 µs for each answer in the last entry, up to 250, so a lone caller never meets it.

The guess was that a third of the entries would need a third of the CPU. But clients still send a call or two at a time, and each such frame wakes an I/O thread and then the loop.

## Answers waited behind new requests

A pass read acknowledgements, ran up to 1,024 new requests, and only then applied what had committed. Near capacity that held every answer for a whole pass.
Applying first took the median at 450,000 a second from 2.0 to 1.5 ms (one run each; the p99s, 8 and 11 ms, were noise).

## Collections of 7 ms

Young collections took 1 ms, but about one in six took 6 or 7, which set the p99.9. The heap was not touched at the start, and on these machines the first touch of a huge page is that
slow. With `AlwaysPreTouch` the longest gap in a run fell from 8 ms to 3 or 4. A node now takes its whole heap when it starts, which its memory budget always counted.

## Refusals after a failover

A client's new calls were shed once its oldest had waited 50 ms, however short the queue. A new lock manager is that slow for a moment, so a planned restart at 60,000 a second
refused 15,390 calls. A queue that is under half full now gets 250 ms, and the same run refused none.
