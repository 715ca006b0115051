# Followers apply beside their loop

## The problem

A follower acknowledged and applied on one thread, and that thread was the cluster's limit. With the applying left out, the same code ran twice as fast.
Release 0.3 shared large entries with the workers, but it forked and joined for each entry, latched every row, and merged the old rows each time.

## The design

The loop reads a committed entry once. It takes the outcomes, and notes each row image with its hash in the open *round* (`state.Backlog`). Appliers write one round while the next fills.

| question | answer | instead of |
| --- | --- | --- |
| When do appliers meet? | At the end of each round, without blocking anybody: the last one wakes the loop. | Appliers that run freely and meet on demand. Marks, publishes and the watches' history need one position hundreds of times a second anyway. |
| How many? | None for under 128 KiB of work, when the loop writes the round itself. Then one for each 1.5 MiB, up to four. A slow round makes the next larger, so this needs no controller. | A fixed number, which costs wake-ups at light load. |
| Who owns a key? | The top four bits of its hash name its part. A hash segment that lies within one part takes no latches, and appliers never merge segments across parts. Trees, indexes and small tables are latched. | A table for each part, which every reader would have to know about. |
| How are readers kept out? | The loop lends the tables through the gate. Whoever shuts the gate waits for the appliers. | A second lock. |
| Old rows? | Each applier keeps its own. The history stores them side by side with a byte for each image, and only a watch merges them. | A merge on the loop, which took an eighth of the loop's time in a shared entry. |
| How far behind? | An entry waits 2 ms for company, unless a read or a watch waits for it. At 20 ms, or three rounds, the loop stops and helps. | |

One hazard turned up in the design. A megabyte of deletes can replace gigabytes of rows, and a round keeps those on the heap. Each table therefore remembers its longest value, and a round closes when its old rows could reach 8 MiB.

## Numbers

Nine nodes and the driver on 32 virtual cores, flat out, every answer checked. These are single runs of 3 to 12 s, and the host's speed drifted by a fifth between runs, so only large differences count.

| thousand tx/s, and CPU of all nodes in µs a transaction | 0.3.0 | rounds |
| --- | --- | --- |
| The wave, on the development machine | 953 (19.4) | 1,168, 1,174, 1,035, 975 (17.2 to 20.6) |
| The wave, on a second machine with a busy host | 753 (24.2) | 758 (25.5) |
| Claims, there | 540 (27.6) | 681 (27.2) |
| `plain` shape, there | 1,664 (10.3) | 1,900 (9.7) |
| `index` | 795 (20.2) | 985 (21.7) |
| `ordered` | 1,330 (13.1) | 1,594 (12.4) |
| `one-key` | 656 (11.1) | 663 (11.2) |
| `varied-rows` | 738 (18.9) | 856 (19.4) |
| Four shapes around `lease-ends` and `children` | 1,014 to 1,255 | 1,949 to 2,143 |
| A drawn shape, seed 918273 | 375 (28.0) | 826 (25.6) |

The second machine's candidate also had that day's new request path and flow control.

**The wave did not double.** No thread is full any more: loops are at half, and the lock manager's workers at 45%. But the machine is three quarters busy, and a transaction costs about as much CPU as before.
More calls in flight only queue: 30,000 gave 1,212,000 a second at a median of 21 ms. The bound of 1.4 million came from halving the CPU, not from freeing the loop.

A follower's profile at 1.17 million a second, in cores. The sampler saw about 70% of the CPU time that the system counted.

| | |
| --- | --- |
| Writing rows, of which checksums are 0.07 | 0.36 |
| Loading buckets and rows ahead | 0.17 |
| Loading the images, which the loop's core has | 0.07 |
| Reading entries, hashing keys and keeping outcomes | 0.15 |
| The socket | 0.09 |
| The compiler, still, after 25 s | 0.10 |
| The disk log | 0.08 |

No item is large. A write costs about 200 ns here against 150 alone, presumably because nine processes share the memory system. The misses on block headers, the directory and fresh blocks are each under 4% of a follower, and are still there.

On nine machines of eight cores, one run of 20 s with 24,000 calls in flight gave 579,000 a second, and no follower needed a copy. Followers' loops were at 35 to 45% and their applier at 30 to 40%. The lock manager's busiest workers were at 70 and 84%, and the
machines' network costs each of them a core. With the default 4,096 calls in flight, the round trip alone held it to 380,000.

## What else was tried

| variant | flat out, thousand tx/s | p50 and p99 at 900,000 a second, ms |
| --- | --- | --- |
| A helper for each 1 MiB of work | 975 | |
| For each 2 MiB. The chosen 1.5 lies between these two | | 1.7, 4.9 |
| For each 4 MiB, gathering for 1 ms | 1,095 | |
| No gathering | 1,077 | |
| The loop applies at once, unless 768 KiB wait | 1,165 | 2.1, 8.4 |
| Short scheduler slices for loops and senders | | 2.4, 11.5 |
| Appliers in the scheduler's idle class | | 1.7, 4.4 |

Applying on the loop while the entry is still in its cache saves about 5% of the CPU, but delays acknowledgements. The variants were settings of `Backlog`'s constants, so none has a commit.

## Wrong guesses

- Latches and the join looked like the cost of sharing. Removing them left the CPU for a transaction nearly where it was.
- Rounds took three times their CPU time at peak, so the scheduler looked guilty. Changing slices and classes gained nothing.
- Gathering for 2 ms was meant to save CPU at 60,000 a second. It gave 12.1 s for 100,000 against 12.7 without, in one run each. Applying is only a sixth of a follower there.

## Light load

At 60,000 a second a follower's disk log cost more than its rows: 0.06 cores to flush, and 0.04 to write the tables. Nobody waits for a follower's tables, so it now writes small commits to them at most every 25 ms (`DiskMember.isGathering`).
The gain was not measured, and cannot exceed those 0.04 cores. Most of the rest, on every node, is system calls that wake another thread.

## Each rule, broken on purpose

| broken rule | caught by |
| --- | --- |
| One key has one applier | seed 0 |
| Workers stay out during a round | seed 118, `BacklogTest` |
| A round ends at a mark | seed 4 |
| A copy is read after all its entries | seed 7, `AppliersTest` |
| A registration waits for all before it | seed 20 |
| A schema change ends its round | seed 1 |
| Old rows merge in the entry's order | seed 20 |
| The gate opens only after a round has ended | no seed of 400; `AppliersTest` |
| A copy is whole only when its last part is written | no seed of 400; `AppliersTest` |

The simulator interleaves appliers between writes. Races within a write are left to `BacklogTest`, which uses real threads.

## The rules as built in 0.4.0

### Applying on a follower

A follower's loop stores and acknowledges entries, and gathers the row images of committed ones into *rounds* (`state.Backlog`). It writes a small round itself.
It hands a larger one to up to four *appliers* on the workers' threads, and meanwhile gathers the next.

- A key's hash decides its applier, so the writes of one key keep their order. Appliers need latches in ordered or indexed tables, but not in large hashed ones.
- Readers get in only between rounds, so they never see part of a transaction.
- A checksum mark ends its round. A registration, a schema change and a copy of the tables wait for every earlier round.
- Each applier keeps the rows that it replaced. They are merged into one order only if a watch needs them (`state.OldRows`).
- An entry waits up to 2 ms for others to join its round, unless a current read or a watch is waiting for it. If an entry is 20 ms old, the loop waits for the appliers to catch up.
