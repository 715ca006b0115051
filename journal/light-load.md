# The processor at the brief's load

> **Overturned in part.** The lever that it names was then used: [beats](beats.md) make far fewer entries.

**Result.** At 60,000 transactions a second, nine nodes use 8.1 to 9.1 CPU-seconds for 100,000 in their first minute, against an aim of 6.5. Most of that pays for small messages and for flushes, and not for transactions.
The only large lever is the number of entries a second, and it costs latency.

## The profile

`bench measure wave --devices 300000 --users 20000 --warmup-seconds 30` on 32 quiet cores, with `perf record -a` for 5 s. The samples add up to 4.6 cores, and the kernel's own accounts to 5.2.

| where | cores | of which in the kernel | what it is |
| --- | --- | --- | --- |
| Lock manager: workers | 0.75 | 0.40 | Running calls is 0.30, and sending answers 0.32 |
| Its peer writers | 0.50 | 0.40 | Each entry goes to five followers at once, and to three in batches |
| Its loop | 0.50 | 0.29 | Waking the other threads is 0.15, and reading acknowledgements 0.08 |
| Eight followers: loops | 1.58 | 0.50 | Writing rows is about 0.36, and the sockets 0.46 |
| All nodes: the disk log and tables | 0.72 | 0.30 | 300 commits a second |
| All nodes: first touches of memory | 0.42 | 0.41 | The log's window fills. This ends when it is full, after one or two minutes |

## The floor

On this virtual machine a small TCP message costs about 25 µs in the kernel: 11 to send it, and the rest to wake its reader and be read.
With up to 4,000 entries a second, and for each five appends, five acknowledgements and up to nine answers, the messages alone take 1.6 cores. The rows take 0.7, and the kernel's part of the flushes 0.3.
That is 2.6 cores, or 4.3 s for 100,000, before any Java code for Raft, sockets or RocksDB. The aim would leave 1.3 cores for that code, and it takes about 1.6.

## What was tried

| change | gain by itself | cost | verdict |
| --- | --- | --- | --- |
| [Entries at least 250 µs apart](pacing.md) | 22% | 0.1 ms of median | Kept |
| [500 µs apart](pacing.md) | 8% more | 0.2 to 0.4 ms of median | Not kept, since the median may not get worse |
| [Workers on the loop's thread until it is crowded](threads-by-load.md) | Half of the lock manager, against a thread for each | | Kept |
| [Batches for the followers that no commit needs](one-controller.md#batches-for-followers-that-are-not-needed) | 19% | Up to 0.1 ms of median | Kept |
| [Followers gather their writes to the disk tables](appliers.md#light-load) | Not measured alone | | Kept |

Three ideas were not built, because the profile allows each at most a twentieth. The loop could write small entries itself, and so save two wake-ups for each.
Acknowledgements could return on the connection that brought the entry, which would spare TCP its own. And the disk log could be a plain file.
