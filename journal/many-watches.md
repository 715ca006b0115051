# Ten thousand watches

## The problem

Three kinds of work grew as watches times writes.

- Each lagging watch read the log for itself. After a follower died at 60,000 transactions a second, 309 watches of one key were 41 s late after 50 s.
- Each entry of the log became one reply and one woken listener for each watch of its rows. At 20,000 a second, 100 watches of a whole table took ten cores of their process.
- Each idle watch got ten reports of progress a second. 10,000 of them cost 772 KB a second, and 2.1 cores of their process.

Clients also tried the nodes in the same circular order, so all the watches of a dead node went to one other, which could be the lock manager.

## Was anything skipped?

In one run with 3,000 watches on replicas, 2,064 changes had not arrived 30 s after the load ended. A skip would be an acknowledged write that a watch lacks although its `through` has passed it.
We ran that shape again on 0.5.0, killed one of two replicas, and compared each watch with the versions of 48,000 writes every second.
18,324 changes were missing after 1 s, 9,469 after 31 s and 4,883 after 86 s. The run ended at 90 s, before they had all come. None was ever behind its watch's `through`, so it was lag.
Reading the code found no skip either.

## The design

| Change | What it gains by itself | How that was seen |
| --- | --- | --- |
| Two scans read the history for all lagging watches, and take along each watch whose place they pass | 999 watches that resume from 999 places read at most 3,000 records, and not 499,500 | Simulator, with and without |
| Watches of the same rows share a batch, which gathers for 0.2 ms for each watch that was last served, and at most 40 ms or 64 KiB | 300 entries reach 500 watches in under 60 batches, and not 300 | Simulator, with and without |
| Such a batch is redacted and encoded once, and a connection gets one copy | One copy for 500 watches on a connection | Counted; not timed alone |
| Progress is one reply for each connection | 10,000 idle watches add 13 KB a second, and not 763 | Processes; no other change touches these bytes |
| Listeners take turns to hear of progress, except a mirror's | Their process uses 0.23 cores, and not 2.13 | Processes, one run each, together with the row above |
| Watches leave the lock manager, and each client has its own order of nodes | Of 60 watches on five nodes none is on the lock manager, and not 16 | Simulator, with and without the move |
| Prefixes are in a hash table, looked up without copying the key. Old rows are fetched only for a match | | Not timed alone |

A watch that is alone on its prefix is never held back, so a broker hears of a displaced device as soon as before. The price is that watches which share a prefix wait up to 40 ms
on a node with 200 or more such watches that are busy, whoever those belong to.

## Both versions

Three nodes with two workers each, the wave and the watchers shared a quiet machine with 32 cores. 0.5.0 and ecafebcf ran in turn, three times each. Every run is shown.

100 clients had 100 watches each, of keys and prefixes in the wave's tables. Those got 2,000 writes a second, beside a wave of 100,000. The follower with the most watches was frozen for 2.5 s, and later the one that then had the most was killed.
Lag runs from sending a write until its listener has it. `bench measure watch-freeze` and `watch-kill` were written afterwards, and make a similar load.

| | 0.5.0 | Now |
| --- | --- | --- |
| No fault: lag p99 of the worst second, ms | 41, 21, 30 | 29, 14, 26 |
| Freeze: worst lag, ms | Over 14,000 in each | 386, 395, 392 |
| Kill: worst lag, ms | Over 7,500 in each | 117, 114, 149 |
| Of 42,000 changes, still to come 3 s after the last write | 13,368, 12,053, 10,432 | 0, 0, 0 |
| Watches on the lock manager at the end | 7,200, 6,500, 6,800 | 0, 0, 0 |

Neither version skipped or repeated a change, or reported a gap. Next, 100 clients watched the whole table of client IDs, which had 16,300 changes a second in a wave of 20,000.

| | 0.5.0 | Now |
| --- | --- | --- |
| 100 watches: batches a second for each | 2,338, 2,468, 2,358 | 108, 109, 108 |
| 100 watches: their process's cores | 9.8, 10.2, 10.0 | 1.2, 1.1, 1.2 |
| 1,000 watches: changes a second for each | 11,884, 13,661, 11,369 | 16,335, 16,305, 16,367 |
| 1,000 watches: their process's cores | 15.7, 16.5, 14.7 | 3.9, 3.5, 3.6 |
| 1,000 watches: the three nodes' cores | 5.1, 5.0, 5.9 | 3.4, 3.2, 3.1 |
| 1,000 watches: the wave's p99, ms | 26, 35, 16 | 3, 2, 3 |

On eight cores of a crowded machine, one run of `watch-freeze` at 40,000 a second had a lag p99 of 287 ms before the fault, and a worst lag of 443 ms after it. The wave's own median was 98 ms there.
On those eight cores, 1,000 watches of the whole table still took the wave's p99 from 6.6 to 22.7 ms, where the aim was at most three times as much. With 100 it was 7.2 ms.
The watchers' process took 3.2 of the cores. Each of its watches wakes a thread for each batch, and makes its own rows of the shared changes.

A profile of that process later put 57% of its time in waking threads, and 22% in making rows. A node now holds full batches until the gathering ends, so that several share one wake-up. The watches of one client share their rows (`Decoding`).
Together these took the process from 4.1 cores to 2.25, in one run each. The machine was too crowded to judge the wave's p99.

## What idle watches cost their process

`watch-cost` had shown half of the highest rate lost, and a lag p99 of 302 ms. We guessed that the nodes' loops were the cause. They were not: in a profile of 13 s, a follower with 5,000 watches spent 0.5 s on them in its loop.
The watchers share the driver's process and its event threads, and that process spent most of its time on waking one listener thread for each event.

| Change | Before, s | After, s | What was counted |
| --- | --- | --- | --- |
| A listener thread goes on to the next event, while one more is woken in case it blocks (`ListenerThreads`) | 0.81 | 0.36 | Handing changes to listeners, on the event threads |
| Progress is told to 128 listeners in a turn and not eight, as rarely as before for each. Between turns the client ticks as an idle one | 3.1 | 0.62 | The watches' part of the ticks. The row above helps here too |
| Both | 4.6 | 1.4 | The listener threads |
| Both | 24.8 | 17.3 | The whole process, with the wave's driver |

Each figure is of one run, on eight crowded cores. On such cores, 1,000 watches of a whole table now took 1.05 cores of their process, and the wave's p99 went from 12.6 to 14.2 ms. With 100 it was 16.4 ms.

These are single runs with nine nodes of three cores, TLS, 10,000 watches and 100,000 transactions a second, on 4ba22eee or b3ed8fce. Every watch got exactly its changes.

| Measurement | Devices | Result | Aim |
| --- | --- | --- | --- |
| `watch-cost` | 1,000,000 | Lag p99 9 ms; 98% of the rate flat out. The host made the cores wait for 407 s in all | 100 ms; 80% |
| `watch-kill` | 500,000 | Worst lag 22 ms. Lag p99 before the fault, 24 ms | 2 s |
| `watch-freeze` | 500,000 | Worst lag 424 ms. Lag p99 before the fault, 23 ms | 2 s |

The old build was not run beside them, so they do not show how much of the gain is from these changes. The mirrors were on seats, and not on replicas.
In the last two runs the wave's slowest call took 1.3 and 1.8 s, while the clients connected and opened their watches. They share the driver's event threads, but the cause was not confirmed.

## What failed, and what was not built

- **A scan that started again within its pass.** The scan that begins at the newest place served watches one by one until its budget was spent. A pass now ends when its scan reaches the end of the log.
- **A small window.** A watch whose connection is congested loses its batch, and its part of the history is read again. With the simulator's small sockets, and the fault above, 999 watches on one connection read 488,890 records.
  A real connection takes 2 MiB before it is congested, which is twice what a scan gathers. The test that counts reads uses that size.
- **Telling only idle listeners of progress.** An event for which no thread could be made runs before the next one, so that next one must come. Reading the code found this.
- **One cursor for each place, the rearmost first** was not built. Watches that keep arriving at the rear would starve the others.
- **A pause for each prefix** was not built. A hundred busy prefixes would each send their own thousands of replies a second.
- **Batches above 64 KiB** would wake fewer listeners, but a client whose other listeners are stalled takes no larger one.
- **A thread for watches** was not built. The scans run on the loop, 512 KiB in a pass plus four times what was applied since the last. The worst second's p99 of the wave was 17 to 19 ms through both faults, against 13 to 18 ms before.
