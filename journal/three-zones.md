# The wave in three zones

> **Overturned in part.** The relays that were measured here gave way to [direct delivery](direct-delivery.md).

## The question

Beats, lazy followers and a thread for each core were all tuned over loopback. Does their gain survive a network on which a round trip takes 2 ms and sending costs processor time?
The aim is 60,000 transactions a second with p99 within 20 ms. We also want the highest rate, and the bytes that cross between zones.

Nine nodes of four cores and a driver do not fit on 32 cores, and loopback has neither delay nor such costs. So this needs ten machines.

## The run

Nine virtual machines of four cores stood in three zones, with TLS and `--rack`. The driver had eight cores in the lock manager's zone. The network is a tunnel. Its median round trip was 3.1 to 3.7 ms, inside a zone too, so the 2 ms that we wanted could not be had.
The tunnel also takes about as much processor time as the nodes do. Each row is one run of 20 s, and no answer was wrong.

| build | offered | committed, tx/s | p50, ms | p99, ms | disk p99, ms | cores of the nine processes | between zones, MB/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| d741a283 | 60,000 | 59,947 | 14.2 | 25.0 | 58 | 4.3 | 26 |
| d741a283 | 60,000 | 59,950 | 15.3 | 27.6 | 63 | 4.2 | 27 |
| f52f015e | 60,000 | 59,948 | 18.8 | 47.4 | 78 | 5.5 | 27 |
| d741a283 | 24,000 open calls | 308,605 | 62 | 240 | 307 | 9.1 | 152 |
| f52f015e | 24,000 open calls | 196,046 | 118 | 239 | 256 | 8.2 | 82 |

The bytes are those that the nodes' sockets received from nodes in other zones. They come to about 440 for a transaction.

**The gain survives, but the aim of 20 ms is missed.** Flat out, the lock manager's machine used 3.6 of its four cores, 1.3 of them outside the node.

## What to try next

A median of 14 ms is four round trips, where two would do. The status showed rotating delivery after the flat-out run; we did not look during the others. Rotation adds hops, and beats add a wait on each side.
Sending directly to a bare majority might save a hop or two, at the cost of more work for the lock manager. That was not tried.
