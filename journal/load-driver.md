# The load driver

The driver must check every answer, for half an hour, at up to a million a second, on the machine that also runs nine nodes.

## Checking as the answers come

Recording the history and checking it afterwards would take a billion records. A device's answers arrive through different
brokers, so they cannot simply be judged in order of arrival either. But a call sent after an answer arrived must have a
later version (which is checked too). So an answer can be judged once every call on that device that was sent before it
arrived has its own answer. Only the calls in flight are kept, and 32 bytes for each client ID. Keys are reversible
scrambles of numbers, so no key is stored and a row in the final scan leads straight to its device.

An unknown or erased outcome may hide a link of the chain. Rather than search for an order that fits, the driver stops judging
that device for the rest of the epoch, and reports how many answers that cost. In the runs of failovers and resets it was none.

The claim has a second, smaller checker that links claims by the record that each displaced, because Valkey gives no versions.

Loading, and coming back after a reset or a broker's death, are one mechanism: devices start out displaced from a tenancy
that has ended. The recovery path therefore runs, and is checked, in every run.

## Keeping the load honest

- A thread owns the devices with its remainder. Giving each thread its own Zipf would make several keys, each less hot, so
  each thread draws all the hot traffic and drops what is not its own.
- The busiest user has 8% of the admissions. If changes left it disabled, those would turn into cheap read-only denials, so
  a user is enabled again at once.
- A late arrival is a time on the schedule, not an object in a queue. A stall costs no memory and is still charged to
  every call that was due in it.

## The driver's heap was the limit

Flat out, the wave swung between 160,000 and 650,000 a second for seconds at a time, while the lock manager's loop was a third idle.
A profile of the lanes had them in `fallocate` and page faults: ZGC was growing from 2 GB towards 16, and on a virtual machine whose
host takes freed pages back, a first touch is very slow. Flat-out figures from before 7dde227 may have measured that, and not the store.

One run each of `peak --devices 500000`, on 24 cores, against the same server (95c25c3):

| The driver's heap | tx/s | Driver's CPU-s for 100,000 | Its pauses |
| --- | --- | --- | --- |
| ZGC, growing | 336,000 | 1.43 | stalls of up to 100 ms |
| **ZGC, touched at the start, with a soft limit below that** | 596,000 | 0.48 | |
| Parallel, touched, 1 GB young | 643,000 | 0.41 | 1.5 to 2.5 ms every 0.7 s |

On the claim the last two gave 753,000 (under a profiler) and 775,000, which is within the noise. ZGC stays, because Parallel's pauses grow with the
calls in flight, and `overload` has half a million. For that run too the touched heap went from 2.5 to 4 GB. With the lanes a third busy
and p99 at 1.0 ms at 60,000 a second, neither the 0.25 ms grid nor the allocation for each call was worth changing.

## A search that does not flatter

One stall of the machine used to cap `--find-max`, and one search ended at 62,000 with a p99 of 2 ms. So a rate was given two runs, and a search that
ended with room to spare climbed again. That reported rates which held every other time, from runs of 5 or 10 s, and the wave did not hold them
for longer. Now a failed rate is a ceiling, and runs last 20 s. A noisy machine gives a low figure, and the printed runs show why; the remedy is to
repeat the whole search and report every result. Short probes before the long runs would be quicker, but a probe that fails and a long run
that passes are a second try again.

## Offering three million a second

No real cluster was fast enough to show the driver's limit, so `scripts/driver-cost` puts a stand-in behind the real client. The old driver's
profile was mostly cache misses on objects that another core had just written, and the clients' nine threads, which cannot be added to, also
decoded every answer. Now a callback only hands the result over. The lane takes answers in batches and touches them all first, so the misses overlap.
Calls go through a tray for each broker in place of a sort and one contended queue, and at a low rate one thread runs every lane.

Three alternating runs of 5 s on 32 cores, with the client of 0.2.0 on both sides. CPU is the driver's and the client's together.

| Run | Before (5a8c1f8) | After (f27d71e) |
| --- | --- | --- |
| Wave flat out, millions a second | 2.76, 2.96, 2.98 | 3.37, 3.52, 3.55 |
| Its CPU, microseconds a call | 3.95, 3.97, 4.23 | 3.74, 3.79, 4.03 |
| Claim flat out, millions a second | 3.30, 3.40, 3.68 | 3.35, 3.38, 3.64 |
| Wave offered 3 million, p99 in ms | 124, 164, 417 | 9.5, 176, 801 |
| Wave at 60,000, microseconds a call | 55, 57, 64 | 48, 50, 51 |
| 1,000 brokers at 300,000, microseconds a call | 38, 41, 43 | 41, 43, 43 |

That is a fifth more rate on the wave, and far less than was hoped for in CPU: the work mostly moved. The client library is over half of what is
left. At 60,000 a second over half is the kernel waking the clients' threads, and with 1,000 brokers nearly every call has a write of its own; the driver
cannot change either without adding latency. Three million was held in only one run of three. The host took the most CPU from the machine
in the worst of them.

Other collectors with huge pages, one run each at two million a second on a busy machine, saved up to a third of the CPU but had a worse p99
than ZGC's 3.6 ms: G1 9.4 with pauses of 7 ms, generational Shenandoah 14, and Parallel 300. ZGC stays.

One of the runs with 1,000 brokers reported 3,474 wrong answers. The stand-in kept no answers, and so ran a call again if a client sent it
again after a stall. Pausing the stand-in gives wrong answers in that way, but that run's own were not kept. It now answers that the outcome is unknown.

## Shapes

A generator of arbitrary programs would need a second implementation of the store to check them. A shape instead combines traits, each of which
adds steps to a call on one item. The checker of the wave then carries over: eight bytes an item, judged in version order. Every column is
made from the item and a revision, so a returned row proves itself whole. Counters are shared by all lanes, so their answers are checked as a set, by a sum
of scrambles. The first shape warms up four times as long, because as the base of the others it was slower than they were on cold JVMs.

## Wrong guesses

- Flat out first meant 16,384 calls open. That is a queue of 85 ms, which the node sheds: 6.8 million refusals for 1.5 million
  commits, each with a stack trace in the client, and the driver's threads 74% busy. With 4,096 open (ef347c7) there were
  almost none.
- A fixed 2 ms pause before a retry made over a million attempts in the half second after each failover. It now doubles.
- Most of the driver's cost at low rates is waking threads, not making or checking calls: 5.5 CPU-s for 100,000 at 60,000 a
  second, and 1.2 at 320,000. Waking all lanes on one 0.25 ms grid was meant to cut that, and did not (5.2 before, 5.4 to 5.9 after).
- Claims on one key first stopped at 113,000 a second, which looked like the store's limit. One lane owns that key, and it woke a
  client's thread for nearly every call. Sending each broker's calls together (a44b14a) gave 356,000.
- With flushes slowed by 100 ms the wave seemed to lose a fifth of its rate and to stop for 2 s. That was the driver counting the
  wait for the last disk commit against the main stream.
- The demo first took its rate from the number of cores. On a busy machine it never caught up, so it now probes.

## Tuning the peers

SOFAJRaft's peak depends on its collector, since its rows and log are on the heap. One run each, nine nodes:

| Collector | Connections a broker, calls open | Flat out, claims a second | p99 at 60,000, ms | CPU-s for 100,000 |
| --- | --- | --- | --- | --- |
| ZGC | 2, 4,096 | 189,000 | 12.8 | 13.7 |
| G1, huge pages | 2, 4,096 | 263,000 | 95 | 7.5 |
| Parallel, huge pages, 3 GB young | 4, 12,000 | 234,000 | 41 | 3.6 |
| G1, its heap and the driver's touched at the start | 4, 9,216 | 356,000 | 94 | 3.1 |
| **The same, with rows overwritten in place and a quarter of the log** (f6af506) | 4, 9,216 | 545,000 | 6.7 | 1.6 |
| The same, but Parallel with 1 GB young | 4, 9,216 | 534,000 | 14.6 | 1.7 |

The last three ran on 24 cores. An earlier harness, which is not in this repository, had 279,000 to 333,000. Replacing a value makes an old
map entry point at a young array, and millions of those gave gaps of 600 ms. Gaps of 300 ms remain, so its best may be higher still.

Aeron Cluster and Hazelcast take their settings from an earlier harness, which is not in this repository either. It measured 1,419,000 and 312,000 claims
a second on nine nodes, with a driver that checked less. Here Aeron has three sessions, not two, since their threads also make the keys and records; that
number has not been tuned. Hazelcast's first run at full size never ended: its map's iterator did not get through nine large partitions in eight minutes, so the
final check reads the entry set.
