# The first half minute after loading

This follows [the slowest 1%](tail-latency.md), which found that the start caps the search for the highest rate, but not why.
Nine nodes have three cores each of one 32-core machine, with TLS, and run the wave on two million devices.

## Result

**The search ends at 353,000, 362,000 and 406,000 a second. One run of three met the aim of 400,000, so it is missed.**
The two builds differ only in how the compilers are scheduled (a509cddb). The driver is the same. They took turns, with no failed call and no wrong answer.

| three searches each, of runs of 20 s | before | after |
| --- | --- | --- |
| The highest rate with p99 within 10 ms, thousands a second | 324, 333, 348 | 353, 362, 406 |
| p99 at that rate, ms | 6.8, 6.4, 6.8 | 6.4, 8.9, 7.9 |
| Flat out, 3 to 6 s after loading | 444, 457, 476 | 483, 496, 483 |
| The first rate tried, which always failed | 386, 397, 414 | 420, 432, 420 |
| Its p99, ms | 17, 32, 18 | 16, **304**, 19 |
| Seconds that the cores waited for the host | 3.9, 0.7, 1.2 | 0.6, 2.7, 1.0 |

The 304 ms may be a compiler that starved until its core was freed; that was not traced. **No failover was timed with this change.**
The start still sets the result. Every rate that failed did so within about 17 s of loading, and every later one held.

## What happens after loading

A trial build ran flat out for 6 s and then at a fixed rate. The kernel's times for each thread were read every second. These runs ended before the final audit.
This is one on a quiet host, before the change. Shares are in percent of a core.

| seconds | thousands a second | calls over 10 ms | the lock manager's three threads wait for a core | its compilers | an heir, in all | the driver's compilers |
| --- | --- | --- | --- | --- | --- | --- |
| 0 to 2 | 386, flat out | | 42 | 45 | 284 | 49 |
| 2 to 4 | 501, flat out | | 23 | 8 | 271 | 7 |
| 6 to 8 | 380 | 2.9% | 17 | 10 | 262 | 0 |
| 10 to 12 | 380 | 1.0% | 11 | 9 | 97 | 0 |
| 16 to 18 | 380 | 0.3% | 13 | 8 | 73 | 4 |
| 18 to 22 | 634, flat out | | 14 | 8 | 107 | 2 |

1. **The first two seconds go to compiling again.** Loading has no takeovers, releases or small disk commits. In a log of three nodes, the wave's first second threw away compiled code at about 45 places in the lock manager, and as many in the driver.
2. **The compilers then take a tenth of a core for half a minute.** Without the 300 disk commits a second they took 2 to 6%, and 0 to 0.8% of calls were slow. Code that runs so seldom needs 17 s to reach the optimising compiler's threshold.
3. **Each turn of a compiler stops the log for a whole tick.** A thread that loses its core in the middle of a batch holds up all later positions.
   Beside a busy loop, on Linux 7.3 at 250 Hz, a thread at nice 10 got 25 turns of 4 ms a second, and one at nice 19 got four. Asking for a slice of 0.1 ms did not shorten them.
4. **The two heirs warm up until about 10 s after loading.** In seconds 4 to 6, five runs with the warm-up made 374,000 to 540,000 a second. Six without it made 447,000 to 646,000, five of them with other changes too. So it may cost a tenth.

## The change

Once the lock manager's pinned threads keep up, its compilers go to nice 19, with slices of 0.1 ms. The short slice is meant to let a thread that wakes take its core back at once.

A priority cannot be raised again, and at nice 19 a compiler gets 1.5% of a full core. Code that was thrown away could then stay slow, and so keep the cores full.
So if the three threads run for over 93% of half a second, and a compiler waits 25 times as long as it runs, they share two cores for the next half second. Only `ThreadTunerTest` has shown that rule at work.

## What each change gains by itself

The compilers' setting changed every second, at 420,000 a second, on three clusters with different JVM flags. Each figure is the share of calls over 10 ms in the median of six seconds.

| compilers | first | second | third | kept |
| --- | --- | --- | --- | --- |
| Nice 10, as before | 7.3% | 2.2% | 2.7% | |
| Nice 19 | 7.0% | 3.3% | 1.1% | |
| **Nice 19, with slices of 0.1 ms** | 2.0% | 1.7% | 0.5% | yes |
| The idle policy | 6.2% | 0.9% | 0.7% | no |

None of the following was kept. Most had one run, and runs of one build differ by a tenth in processor time.

| trial | result |
| --- | --- |
| A follower that is often late relays nothing (52530a6b) | 0.7% of calls were slow against 1.9% in one run. Five more showed no gain. It failed `FlowTest` until it was limited to quick commits |
| The JVM's default limits on inlining | The compilers took 19 to 64% of a core for 20 s, and 3 to 13% of calls were slow at 380,000 |
| Only the default depth of inlining | The three threads took 204 to 217 at 380,000, against 218 to 238. But at 420,000 they took 242 against 241 |
| No uncommon traps | No better in the first two seconds, at 391,000, and 532,000 once warm |
| Survivors are promoted at their second collection | Pauses of 2 ms instead of 3. The old generation may grow twice as fast, which would bring more full collections |
| Two collector threads; three | Pauses of 1 to 2 ms, with the row above; 2 to 5 on a noisy host |
| Three small entries in flight; a whole beat for large entries | p99 of 8.2 and 8.0 ms; 8.3 and 8.1; against 7.6 and 7.8 |
| Short slices for the threads that run calls, disk threads that never preempt, and no pauses for slow followers, all together | 0.2 to 3.5% were slow, against 0.3 to 2.9% |
| One batch to a pass; beats although a lock is awaited; fewer calls on the loop's thread | p99 of 10.8; 11.0; 10.3 ms, against 10.1, on a noisy host |
| The driver inlines as little as a node | Its compilers took 19 in the first two seconds, against 32 to 203. They are done before the search begins either way |

## What is left

**Cost.** At 420,000 a second the lock manager spends 6.1 to 6.8 µs on a transaction, and warm and flat out 4.3 to 5.6. The roofline is 3.5.
Warm clusters on a quiet host made 523,000 to 678,000 a second, over 2 s at a time. This profile is of three nodes with TLS, flat out on crowded cores, 30 s after loading:

| part of the lock manager | samples |
| --- | --- |
| Running calls, a quarter of it loading rows ahead | 43% |
| Sockets, TLS, answers and sleeping | 24% |
| The loop's own work: both logs, and publishing | 11% |
| Compilers | 8% |
| Threads for the disk log and the disk tables | 8% |
| Reading calls from their frames | 3% |

**At 60,000 a second** the lock manager fell from 1.6 cores to 1.0 within 24 s of loading, and a follower from 0.44 to 0.17, in one run. So nine warm nodes take about 2.5 cores, with a p99 of 5 ms.
A run of 20 s still includes their compiling, and was not repeated.

**Garbage.** The aim of 50 B is missed. Deletes by prefix were 16% of what the lock manager allocated, and buffers for reads 4%. The first now make none, and small reads use the thread's own buffers (bf172ce6).
By its young collections, it makes 77 to 120 B for a transaction with TLS at about 420,000 a second, against 95 to 125 before. The gain in time was not measured.
Without TLS, three crowded nodes reached only 65,000 a second, where it made 10 MB a second, or 160 B. Over half of that comes with the disk commits, whose rate is fixed.
