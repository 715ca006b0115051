# How the memory log reaches eight followers

> **Overturned.** This is the trial behind release 0.2. Relays [came back](leaders-link.md) in 0.3.

**Result.** The leader sends every entry straight to every follower. Nothing else was clearly better unless the leader's link
was full, and then relays doubled the rate. The price is a known limit: nine voters cost the leader 1,660 B a wave transaction,
which is 0.8 Gbit/s at 60,000 a second. **A 1 Gbit/s link ends near 75,000 a second**, and a 10 Gbit/s link near 750,000.

## The problem

Two costs showed in the first whole clusters. The leader's traffic grows with the followers. And at 60,000 a second the nine nodes
used 14 CPU-seconds for 100,000 transactions, against 2.2 flat out, mostly to wake up for tiny entries.

## The options

All four ran in the real server, behind a switch: added in `f63ac93`, removed in `30d12e9`.

| option | how | how finished |
| --- | --- | --- |
| direct | Every entry to every follower | The product |
| relays | Followers are paired. One passes the leader's messages on to the other, who answers the leader itself. Both go back to direct when either is silent for 200 ms. | Prototype: never run under faults |
| LZ4 | Each entry is compressed once, on the loop | Prototype: never run under faults |
| thrifty | The five quickest followers, a majority and one spare, get every entry at once. The other three get one message every 4 ms. | Passed 1,159 simulator seeds |

## On separate machines

Nine virtual machines of six AMD EPYC cores, and one for the driver. Their network is tunnelled: a round trip takes 2 ms or more,
and the tunnel's CPU is not counted. `bench wave` ran for 10 s after 9 s of warm-up, with 100,000 devices and 10,000 users. Each set of
machines ran all four options in turn, half of the sets in reverse. No run had a wrong answer or a failed call.

| | direct | relays | LZ4 | thrifty |
| --- | --- | --- | --- | --- |
| leader's bytes to nodes, a transaction | 1,660 | 850 | 1,190 | 1,660 |
| **No limit** (four runs) | | | | |
| flat out, thousand a second | 181 to 202 | 185 to 203 | 186 to 199 | 169 to 203 |
| at 60,000: p50, ms | 4.0 to 4.8 | 3.9 to 6.1 | 3.8 to 6.5 | 4.2 to 5.5 |
| p99, ms | 8.8 to 12 | 8.0 to 73 | 6.5 to 15 | 7.2 to 12 |
| CPU-seconds for 100,000 | 4.3 to 4.6 | 4.4 to 4.8 | 4.3 to 4.6 | 4.1 to 4.3 |
| **Three racks, 3 ms round trip** (two runs) | | | | |
| flat out | 165, 189 | 169, 205 | 186, 199 | 168, 189 |
| at 60,000: p50 | 8.3, 5.8 | 7.1, 6.3 | 7.1, 5.4 | 7.7, 6.1 |
| p99 | 15, 11 | 14, 14 | 12, 8.6 | 13, 10 |
| **Every node capped at 500 Mbit/s** (two runs) | | | | |
| flat out | 37, 37 | **73, 73** | 52, 52 | 37, 37 |
| at 30,000: p99 | 15, 11 | 11, 11 | 9.9, 11 | **61, 43** |

Racks 1 ms apart could not be made on this network. The uncapped peaks are weak evidence: within one run the rate moved
between 97,000 and 290,000 a second, and the cause was not found.

## On one machine

A quiet machine of eight cores ran all nine nodes and the driver at 10,000 a second, where nearly all the cost is in messages.

| three or four runs | direct | relays | LZ4 | thrifty |
| --- | --- | --- | --- | --- |
| p50, ms | 1.33 to 1.43 | 1.51 to 3.25 | 1.08 to 1.67 | 1.00 to 1.13 |
| CPU-seconds for 100,000 | 41.9 to 42.6 | 39.6 to 44.3 | 42.4 to 43.2 | 39.7 to 41.6 |

The 32-core machine was at a load of 60 to 80, and told nothing: at 60,000 a second every option used 7.5 to 11 CPU-seconds,
and two runs of one option differed by up to 27%. The options were never compared on 32 quiet cores.

## Why direct

- **Relays** win only on a full link. They were slower on loopback. A commit without an extra hop needs all four relays, and a
  dead relay silences its partner too, so losing a rack of three relays would stop commits until they are bypassed.
- **LZ4** saves 28% of the bytes, on the benchmark's regular names. In the engine alone it took 0.36 µs a transaction against the
  engine's 2.85 µs, on the thread that is the limit. On the writer threads it would spare the loop; that was not built.
- **Thrifty** came closest: about 4% less CPU, and 0.3 ms off the median where cores were short. Against that, p99 was four times worse on a link
  that was 80% full, probably from its bursts, and by design three nodes serve reads and watches up to 4 ms later.

Relays are the thing to bring back for links under 2 Gbit/s. A second prototype, never committed, let the number of relays vary. In network
namespaces capped at 300 Mbit/s (one run each, on the loaded machine) it gave 21,100 a second direct, 38,300 with four relays and 48,100 with two.

## A wrong guess

Deferring three followers of eight was expected to save about a third of the wake-ups, and much of the CPU. It saved 4%. The likely reason:
the sequencer proposes a small entry whenever fewer than two are in flight, so a cheaper round is simply run more often. The leader's loop
went from 54% busy to 60% in those runs. By the same rule the cost at 60,000 a second follows the round trip: about 4.4 CPU-seconds
across the slow network, against 14 on quiet loopback. To save that CPU, propose fewer entries, and pay in latency.

## Forty replicas

One run at d149d49 had a p99 of 105 ms with 40 replicas, against 35 with none. It did not recur: six runs with 40 gave 5.4 to 6.5 ms, and five with none 5.7 to 7.9.
The old commit was not run again, so its cause is unknown.

## Slow links

Flat out, the same followers always left the window, and began a copy every two or three seconds. A plain TCP stream from the lock manager showed why: exactly those
links carried 70 MB/s, against 300 to 500 for the others, and the log was 120 MB/s. The leader does not wait for a minority. Slowing down for one would
let any slow node set the cluster's pace, and was not tried.

## Sending a backlog ahead

A source sends a replica or a joiner one reply of up to 4 MiB, and waits. On a link of 70 MB/s that carries 58. `7159560` sent replies of 1 MiB, with 8 MiB in flight as for a follower.
It passed 28,531 simulator seeds. Forty replicas, two alternating runs each:

| | One at a time | Ahead |
| --- | --- | --- |
| A copy on the slow link, in the clear, MB/s | 58 | 68 |
| Lag at 200,000 a second: p50, ms | 13, 8 | 10, 11 |
| p99 | 230, 141 | 1,628, 161 |
| Lag at 280,000: p50 | 129, 44 | 30, 36 |
| p99 | 1,756, 1,091 | 219, 266 |
| Replicas that began a copy, at 280,000 | 5, 1 | 1, 0 |
| **A copy on the slow link, with TLS, MB/s** | **58** | **20** |

The 1,628 was five replicas working off what they had missed while the devices were loaded.

**It was reverted.** With TLS the source sent about 35 MB at the link's full speed, and then nothing, with both sockets empty, until the copy was begun again or turned to another source.
One copy took 39 s. The change alone, on 20153e2, showed it too. The cause was in the transport, and as old as TLS. `PeerLink` drops messages past 24 MiB unsent, and counted a write as
sent when its promise completed. Netty's TLS handler completed none while new writes kept joining its queue: in a test, 25 MB counted as unsent while the channel held 6. A follower on a saturated link could
lose entries the same way, and have to ask again. The link now asks the channel what it holds. Sending ahead was not tried again after that.

Three pairs with and without TLS on that commit gave 476,000 to 509,000 a second in the clear and 496,000 to 528,000 with TLS. They are not the current figures: followers were
still copying in two of the TLS runs at 60,000, and during the first, stray replicas kept dialling the nodes.

## Churn again

Two more runs of thirty minutes on nine machines did not bring back the [pause of a second](fault-testing.md#the-two-pauses). The longest gap, 72 ms, was a
collection of 66 ms on the lock manager. The other run's longest, 68 ms, matched no collection there, and its cause is unknown.
