# The spikes that end the search

This follows [the wave against 0.7.0](wave-against-0.7.md). Nine nodes of three cores ran the wave with TLS on two million devices, and shared one machine of 32 cores with the driver.

## Result

**The highest rate within 10 ms is level with 0.7.0's, and under half of the target of 800,000. Failovers still miss 300 ms.** Three causes of spikes were traced and removed. The search still fails in its first seconds, and that sets its result.

Each build ran three times, in turn. No call failed, and no answer was wrong.

| | 44efec17 | e43974a1 |
| --- | --- | --- |
| Highest rate with p99 within 10 ms, in runs of 20 s, thousands a second | 367, 341, 401 | 372, 421, 341 |
| The slowest call in three kills at 300,000 a second, ms | 872, 1,115, 508 | 1,064, 653, 612 |

Flat out it is ahead, but with a longer tail except across zones. These runs took turns too, on another host. Cells are thousands a second, and then p99 in ms.

| flat out | 44efec17 | dd2d2a22 |
| --- | --- | --- |
| The wave, for 10 s | Cut off in its last check, 440, 545; 20, 17 | 486, 471, 577; 27, 27, 23 |
| Three zones 1 ms apart, with 400,000 devices, for 6 s | 279, 282, 291; 28, 29, 29 | 334, 350, 367; 22, 22, 24 |
| A shape that nothing was tuned to, for 6 s | 320, 317, 351; 39, 32, 31 | 391, 386, 377; 36, 34, 41 |

That shape is `--devices 400000 --users 20000 --user-skew 1.2 --hot-share 0.4 --hot-skew 1.1 --connection-bytes 400`. The highest rate within 10 ms was not searched for across zones.

Two single runs are of dabb3a03 without 939d6c9d. `bench measure peak --seconds 8` made 890,000 a second, and 198,000 on [the baseline](baseline.md), each with its own driver.
`scripts/compare --stores twinlog,aeron --peak --seconds 10` made 724,000 claims a second, and Aeron Cluster 1,303,000. That is 0.56, against a target of over 1.

## How spikes were traced

A trial build noted the millisecond in which each call of over 10 ms was due. Runs of such calls were lined up with every JVM's safepoints and deoptimizations, the context switches on the lock manager's cores, and a profile of the lock manager.
Other trials changed a setting every 0.2 or 0.4 s, in a shuffled order. The trial builds are not in this history.

## The changes

| what the trace showed | change | its own gain |
| --- | --- | --- |
| A follower's young collection took 7 to 10 ms at the median, about every 4 s. Any entry that it was to relay waited | Survivors are promoted at their second collection (4d5f6353) | 1.8 to 2.5 ms. A later run without it had a median of 3.4 and a ninth decile of 9.8, against 3.0 to 3.7 with it |
| In four runs, calls piled up 41 s after the warm-up. Both that were traced had thrown away the compiled `LockTable.isMarked`. One then spent half a core more in `DirectWorkspace.write` for a second. The likely cause is a locked key whose hash fell on a busy table's mark | Tables have marks of their own (120aa6d3) | Not timed by itself. The one run of 56 s after it was not traced |
| `ThreadTuner` spared a core in two runs at 450,000. Those seconds had a p99 of 419 and 536 ms. In another, the compilers got 0.27 of a core while 4.5 waited, and p99 was about 400 ms for 6 s | A starving optimising compiler gets its priority back, and no core is spared. The quick compiler keeps its priority (8aad6404) | Not separated from the hosts' noise. A trial with this rule still had calls of 430 and 550 ms, at the spike in the row above |
| An heir stops for 75 to 140 ms at least once in its warm-up, and often for 8 to 15 | It says that it is busy, and relays nothing (db709b7c) | None shown. In turns at 331,000 a second, the median turn's p99 was 9.5 ms with it and 9.6 without, and the lower quartile's 7.4 and 8.5 |
| By the code, `Pacer` can stay without beats for 8 s after a flood | At most 250,000 calls (e24bf30a) | Before, forced beats that nothing cuts short took p99 from 8.4 to 6.6 ms. After, from 7.2 to 6.9, on another cluster |
| In one search the threads were never pinned. The tuner looked for them only once, and a new thread has its parent's name at first. That this was the cause was not confirmed | It looks until their number is right (dabb3a03) | Not timed |

The tests that came with these changes were not run against the code before them.

### What they cost

- **More is promoted.** The lock manager's old generation grew by 12 to 33 MB a minute in most runs at 300,000 to 500,000 a second, and by 76 in one that was overloaded. In one run without the flag it grew by 10.
  So a full collection would come every 5 to 14 minutes, in place of about 15. None was seen on a lock manager under a steady load, and the heirs' took 75 to 140 ms.
- **Restoring a priority takes a right**: root's, or the `LimitNICE` that the systemd unit now sets. A node without it lowers its compilers only to nice 10, which [had a worse tail](after-loading.md) than 19. All runs here were root's. Only a real kernel's scheduler can show the difference: run `twinlog bench measure wave` as root and as another user, and compare the slowest calls.
- While two heirs warm up, six followers do the relaying of eight.

## What did not work

Most are single runs, and hosts differed by a fifth.

| trial | result |
| --- | --- |
| A thread on each core that wakes every 0.5 ms, to cut a compiler's turn short | Each waking cost 25 µs on these virtual machines, or 0.16 of a core in all. The cluster fell behind at 450,000 |
| Java's own limits on inlining, with the compilers' priority restored | They still took half a core 20 s after loading, and the cluster fell behind |
| The optimising compiler's thresholds a fifth as high; `PerMethodTrapLimit=1` | The spikes stayed |
| Saved profiles | Invalid: the recording node never led. With Java's limits and compiling at once, it made only 339,000 flat out. A training run in every build was not tried |
| The serial collector; two collector threads | The first paused for 2.8 ms, against 2.2. The second alone left the followers' 10 ms |
| A disk beat of 32 ms; of 48 | p99 of 7.3 against 8.4 ms; 7.6 against 10.4, and in another run 10.6 against 10.5. Not kept: disk commits would wait twice or three times as long |
| Slices of 0.1 ms for the threads that run calls | 8.5 against 10.4, and 7.3 against 8.4. Other settings in those runs gained as much, so it was not kept. It is worth a longer trial |
| Longer passes; groups of 32 calls; three small entries in flight; beats of 1.5 or 2 ms; disk threads that never preempt; a client that ignores answers during its nap | Nothing that stood out from the other turns of their runs |
| No stealing | p99 of 17.4 against 10.5 |
| One worker for each thread; two; three | 574,000; 617,000; 566,000 flat out, with different collector flags |

**A wrong guess:** that the spared core began the worst spikes. It only deepened them. In both cases calls had been piling up for over half a second.

## What stands in the way

1. **The lock manager's 4.6 to 5.3 µs for a transaction, flat out.** 800,000 a second with a fifth of three cores to spare allows 3.0. At 380,000, running calls is 53% of its three threads, sockets and TLS about 27%, and the loop's own work 8%. No one method has over 5%.
2. **The first seconds after loading.** Warm clusters with no heirs' warm-ups had a p99 of 7.2 ms in the median turn at 443,000, and 8.4 at 501,000, though 13 and 14 over the whole runs. In every search above the first rate failed within 3 s, and a rate that has failed is a ceiling.
   Twice in three, the new build's second rate failed within a second too, with a p99 of 49 and 166 ms. Those two seconds were not traced.
3. **The heirs' warm-ups**, which last 20 to 28 s, and so into the search. One search without them ended at 417,000. Relaying is not how they hurt; the caches and cores that the nodes share on one machine may be.
4. **300 disk commits a second.** Without them one run at 450,000 had a p99 of 10 ms, and the two before it 47 and 71. Their three threads take 0.08 of a core from the pinned ones, and each batch stops the workers.

The slower serial disk writer was not looked at.
