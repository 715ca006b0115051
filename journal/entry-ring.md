# Entries that leave no garbage, and followers that wake less

**Result.** Flat out, the lock manager makes 130 B of garbage for a transaction instead of 335, and it had no full collection. At 60,000 a second nine nodes take 3.1 cores instead of 3.75.
**The aims of 50 B and 2.8 cores are missed, and the flat-out rate did not change.**

Nine nodes of three cores ran the wave with TLS on two million devices: for 20 s at 60,000 a second, and then for 12 s flat out. *Before* is 2d863895. *After* is that with f272957c, d0a82526 and 47c70a30.
The builds took turns, and no answer was wrong. Costs are of each run's second half. Garbage is reckoned from the young collections, so it includes that of TLS.

| | before | after |
| --- | --- | --- |
| The host withheld the cores, s | 99, 1, 18 | 6, 1, 15 |
| At 60,000: cores of all nine | 3.98, 3.38, 3.75 | 3.14, 2.73, 3.36 |
| µs on the lock manager | 20.3, 18.1, 20.6 | 16.4, 16.9, 17.3 |
| µs on a follower | 5.8, 4.8, 5.3 | 4.5, 3.6, 4.9 |
| p99, ms | 9.1, 7.2, 8.0 | 7.9, 6.8, **10.2** |
| Flat out: thousands a second | 385, 477, 449 | 453, 476, 434 |
| µs on the lock manager | 6.5, 5.4, 5.6 | 5.9, 5.4, 6.6 |
| Its garbage, B | 337, 337, 332 | 132, 120, 131 |
| A follower's | 286, 281, 281 | 76, 73, 82 |
| Its young collections a second | 1.8, 2.0, 1.8 | 0.8, 0.8, 0.6 |
| Its full collections, loading included | 0, 1, 1 | 0, 0, 0 |
| Those of all eight followers | 5, 7, 7 | 5, 6, 5 |

Every full collection came before the first run was over. The followers' are probably those of the two heirs, which showed two each during their warm-up in other runs.
At 60,000 a follower collects half as often, but for 5 ms instead of 2. That was not traced, and flat out it took 2.3 to 3.0 ms. The compilers are 0.45 of the 3.1 cores.

## The ring

Every node made an array for each entry of the memory log, 180 B for a transaction. A leader also kept relayed entries until each follower had them, which is up to 8 MiB, or a whole survivor space.

| option | verdict |
| --- | --- |
| The window off the heap serves as the log and the send buffer | Not built. Entries are parsed from arrays, so each would be copied back. The window shrinks as the tables grow, and can be smaller than one entry, so it cannot hold what is uncommitted. Leaving out the copies into it and into the watches' history saved [under 1%](call-path.md#the-path-is-bound-by-instructions) |
| Arrays of a few sizes, with entries padded to fit | Not built. It sends the padding to every follower |
| Counted references | Not built. Raft, the codec and the transport would all have to count rightly |
| **A ring of up to 4 MiB on the heap, released by index** (`PayloadRing`) | Chosen |

A payload is released when Raft's log has dropped it and the engine will not read it again. The other holders were removed. The transport copies a payload by the end of the pass, and a leader that must send an entry again reads it from the log or the window.
A payload of over 512 KiB, or one that finds the ring full, gets an array as before. With assertions on, released bytes are overwritten. That passed 203 seeds with the log cut at every applied entry, which is far sooner than usual.

The classes that estimate the heap stay. They count what callers make a node hold, and none of them counted the log. So the heap is as large as it was, and [the tables gain no room](bugs/f4-less-room-for-tables.md).

## Wake-ups

`WakeUpsTest` counts the passes of a follower's loop in the simulator, with 8,000 memory and 300 disk commits a second. These figures are from a form of it with one client, over the same four seconds.

| each change by itself | passes a second | in the second after the leader paused for 70 ms |
| --- | --- | --- |
| None | 1,390 | 1,690 |
| A round begins 1.5 ms after the last, not 2 ms after its first entry. So a beat is applied as it comes, and not by a timer just before the next | 1,270 | 1,540 |
| A follower writes its disk tables every 100 ms, not 25 | 1,310 | 1,620 |
| A delay of 10 to 100 ms starts an [examination](sick-machines.md) only if another came within 400 ms | 1,390 | 1,420 |
| All three | 1,120 | 1,350 |

The first form of the last rule took overlapping delays for one, however long they went on. It then missed a narrow link in `SickMachineTest`.
On real followers all threads together woke 955 times a second instead of 1,020 to 1,060.
