# A thread for each core

This follows [beats](beats.md), and [tail-latency.md](tail-latency.md) goes on from it. Nine nodes have three cores each, with TLS, and run the wave on two million devices.

**Result.** The wave holds 238,000 a second with p99 within 10 ms, so **the aim of 400,000 is missed**. Two cores a node run it flat out at 368,000, against an aim of 400,000.
One caller on three nodes made 1,455 calls a second, against 1,366 with 0.5.0. Each is one run with no wrong answer, and includes the work on the path of a call.
At 60,000 a second the trial build's nine nodes took about 3 cores once warm, with a p99 of 7 ms, and 4.7 to 5.9 in the first 12 s. The aim is 2.8.

A trial build, which is not in this history, read its settings from a file. In the later trials it changed them every half second, and added up each setting's figures over five to eighteen rounds.
Those runs were cut short before the final audit. Two settings that were in effect the same gave 8.3 and 7.5 cores, and a p99 of 20 and 17 ms, so only the busy shares of single threads are precise.
Shares are in percent of a core.

## Threads

Three workers and the loop shared three cores. Under overload they spent 85 to 102% of a core waiting for one, and a worker that waits in the middle of a batch holds up the whole log.

A small machine now has one thread for each core, and the loop's thread runs calls too. There are three workers for each thread, and `Spread` deals them out by their measured work, ten times a second.
It also waits 20 ms, not 10, before it calls a thread crowded, since a collection and its backlog passed for that.

| two clusters in turn, on a slow host | four threads | three |
| --- | --- | --- |
| Waiting for a core, with 300,000 a second offered | 91 to 102 | 28 to 36 |
| Committed then, in thousands | 244, 240, 235 | 255, 255, 290 |
| Flat out, in thousands; the second cluster was warmer | 272 | 389 |

Threads that are fixed to their workers were not built. At 60,000 a second the lock manager's threads take 76 on the loop alone, 86 on two threads, and took over 90 while they were spread at the start.

## What each change gains by itself

| change | measured | kept |
| --- | --- | --- |
| Beats go on through a stall, and entries are as large without beats | The pacer took overload for callers that wait, and went back to small entries. With beats forced on, 235,000 a second became 274,000 in one run, and 290,000 became 268,000 in another. After the change, forcing them changed nothing at 300,000 | yes |
| In a steady flow a commit notice waits 2 ms, not 1, and so rides on the next beat | At 60,000: a follower's loop 23.2 to 20.4, the lock manager 92 to 79 | yes |
| Entries of up to 128 KiB, not 64 | At 350,000: the lock manager 215 to 202, a follower's loop 39 to 35. The median rose from 3.5 to 4.4 ms | yes |
| Four batches in a worker's pass | Flat out 487,000 to 527,000, and 389,000 to 417,000 | yes |
| A client holds calls until its last are answered, for up to 2 ms | The lock manager 217 to 215 at 350,000, and 76 to 74 at 60,000 | no |
| Two relays for each entry, either of which makes a majority | A commit's median 1.4 to 1.1 ms, but no better p99, for twice the leader's traffic | no |
| A beat of 1 ms at 350,000; of 3 ms at 60,000 | The median 0.9 ms better and the same p99; no fewer cores | no |
| The loop naps for 0.5 ms without watching its sockets | At 60,000: 76 to 63, but p99 6.3 to 10.1 ms | no |
| Followers apply on the loop alone | At 350,000: 65 to 60 each, and a commit's median 1.4 to 1.7 ms | no |
| Spare followers fed every 16 ms; rounds of 8 ms; no `CacheCopier`; no checksum marks | Nothing | no |

Large entries first failed `FlowTest` on full links, probably because one relay was busy while the others' links stood idle. So entries stay small while commits queue.

## What sets p99

| stage at 350,000 a second | median, ms | p99, ms |
| --- | --- | --- |
| A thread's pass, for which its sockets wait | 0.3 | 5 to 10 |
| From a batch's start to its proposal | 1.1 | 4 to 6 |
| From the proposal to the commit | 1.4 | 4 to 7 |
| The whole call | 4.3 | 14 to 32 |

The three threads are two thirds busy, so a stall takes twice its length to work off. The gate is shut for 1% of the time, and collections stop the node for 0.4%, in two pauses of 2.4 ms a second.
With a young generation of 3.5 GB and no collection at all, p99 at 300,000 was still 24 ms or more. It is about 60 ms while the compilers use a tenth of a core, as they do for half a minute after the devices are loaded.
**The cause of the remaining long passes was not found.** The compilers and the disk threads taking a core from a worker is the best guess.

## One copy of the bytes was not built

In a profile of the lock manager flat out, making the entry took 1.4% of the samples, and all that follows its commit 2.2%. Encrypting and sending it took 7%, which a shared ring would not save.
The entry is 28% of that node's garbage and 42% of a follower's, but young collections do not set p99. So the heap, its estimates and the tables' share are as they were.
A full collection of about 100 ms still came in two of three clusters with the usual heap that were overloaded just after loading. That is the likely cause of the gaps of 94 and 111 ms in [beats.md](beats.md).

## Priorities and pinning

Three runs of 64 s changed the nodes' scheduling from outside, every two seconds. The host withheld the cores for 67 to 227 s in each, so these are hints, and nothing was built. The figures are the median second's p99, in ms.

| offered a second | as it is | compilers and RocksDB at idle priority | the loop and each worker pinned to a core | both |
| --- | --- | --- | --- | --- |
| 300,000 | 40 | 36 | 25 | 26 |
| 330,000 | 67 | 39 | 38 | 32 |
| 370,000 | 58 | 54 | 65 | 21 |

The driver's event threads, on five cores, waited for a core for over a third as long as they ran. So part of the tail may be the driver's.
