# How many threads run the wave, and where it ends

> **Overturned in part.** Followers [apply beside their loop](appliers.md), and a small machine has [one thread for each core](thread-per-core.md).

The [request path](request-path.md) lets any number of workers run calls. This file is about how many should, and about what limits the wave once they do.

**Result.** The lock manager is no longer the limit. Flat out, nine nodes on one machine commit 1.7 times what 0.2.0 does in alternating runs, and **the aim of four times is missed**:
the eight followers use two thirds of the nodes' processor time, and each applies on one thread. [performance.md](../docs/performance.md) has the final figures.

Unless a line says otherwise, a figure here is one run of `bench measure peak` for 6 to 11 s, with nine nodes on a 32-core AMD EPYC virtual machine that ran nothing else.
Its host had other tenants, and identical runs differed by a fifth or more, so a single run shows only a large effect.

## A thread for each worker wastes a light load

With eight threads at 60,000 a second, each woke for a call or two. On a busy development machine the lock manager then used about twice the CPU that it did with
its workers on the loop's thread (249% against 119%). A fixed small number would cap the peak instead, and a setting would leave the choice to operators.

So a worker, with its sockets, can move between threads (`transport.Post`). All begin on the loop's. `Spread` adds threads within 10 ms of one being crowded, and takes them away
after a calm second. The node's logic does not know which thread it is on, so the simulator needs no model of this.

## What was tried flat out

| change | thousand tx/s | CPU-seconds for 100,000 | kept |
| --- | --- | --- | --- |
| Release 0.2.0 | 325 | 2.35 | |
| Eight workers | 654 | 2.72 | |
| Five workers | 673 | 2.51 | no |
| Eight, and followers fed in pairs | 615 | 2.68 | no |
| Nine workers; entries of 256 KiB, under a profiler | 616 | 2.75 | no |
| Twelve workers | 769 | 2.34 | yes |
| Twelve; a worker spins 300 µs at a shut gate, not 60 (a bad minute on the host) | 423 | 3.89 | no |

With five workers and with eight, the busiest had two of the nine brokers, and was about 75% busy. That was little spare capacity, since in later runs the gate
was shut, or shutting, for 10 to 20% of the time. I expected twelve to gain much more than they did: three further runs gave about 690,000, because the followers were nearly at their limit too. Connections are dealt out by count, before anyone knows which will be busy, so the default is now more workers
than there are usually brokers. A connection still cannot move to another worker.

With a heap of 512 MiB or less, Netty's default allocator fetched a new buffer from the system for every read, which was 7% of the lock manager's loop. [counted-budget.md](counted-budget.md) has the allocator that replaced it.

## Helping followers sooner made it slower

A follower's loop is 87% busy flat out, and its workers help only when it is three entries behind. That seldom happens, since a busy majority slows the lock manager first.
So I let the workers help whenever applying took 65% of the loop. It was added in 4232553a and removed soon after. Three alternating runs of each:

| | thousand tx/s | CPU-seconds for 100,000 | seconds that the machine waited for its host |
| --- | --- | --- | --- |
| Help when behind | 690, 701, 692 | 2.47, 2.45, 2.43 | 74, 28, 8 |
| Help when busy | 585, 327, 688 | 2.94, 3.63, 2.78 | 111, 133, 4 |

The host was unkind to the second row, but even its quiet run gained nothing. Twenty-four more threads woke for every entry, and the loop waits for the slowest of its helpers.
On separate machines with idle cores the answer may differ. That was not measured.

## The profile at the limit

| process | cores | of which |
| --- | --- | --- |
| Lock manager | 5.7 | workers 4.0, sending entries 0.6, loop 0.6 |
| Each of eight followers | 1.3 | loop 0.87, compiler 0.18, the disk log and tables 0.13 |
| Driver and clients | 3.8 | |

That is at 616,000 a second, so a follower's loop spends 1.4 µs on a transaction. Writing rows is 66% of it (prefetching 19%, puts 21%, deletes 15%), keyed hashes 7%, the record of outcomes 5%,
and reading the socket 5%. No method has more than 10%. Four times 0.2.0 would leave 25 µs of all 32 cores for a transaction, and it takes about 30 µs now.

## A light load is still dear

At 60,000 a second the nodes use about 13 CPU-seconds for 100,000, against 12 for 0.2.0 and an aim of 4. Entries at least 600 µs apart, not 250, gave 12.6 and added 0.5 ms to the median, so the pause stays.
Half of the lock manager's time is system calls for sockets and wake-ups. A follower uses half a core, and nearly a third of that is RocksDB, for only 300 disk commits a second.

## Not yet tried

- Feeding the followers that the majority does not need in larger, rarer batches. It would cut their wake-ups, and let them prefetch more at once.
- Sending each key's hash with its image, and applying several entries as one batch.
- Giving each of a follower's tables a thread of its own, which needs no latches and no merging of old rows.
