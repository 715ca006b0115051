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

## A search that survives noise

One failed run used to cap `--find-max` for good. Now a rate gets two runs, and only a whole run that held is reported. That was not
enough: a noisy spell outlasts two runs, and one search ended at 62,000 with a p99 of 2 ms. So a search that ends with half the
limit to spare climbs again; one such went from 112,000 to 180,000. Both rules favour the store, since a rate that holds every
other time passes. Every run is printed for that reason.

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
