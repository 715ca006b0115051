# One sequencer, or execution split by key

> **Overturned in part.** One sequencer did not stay. Execution is still not split by key: [workers share the tables](request-path.md).

**Result.** One sequencer stays, and it is what limits the wave. In a prototype, four threads ran uniform keys 1.5 to
2.8 times as fast as one, for 1.4 to 2.5 times the CPU. On one hot key every split was slower than none. The prototype is only the
easy part of such an engine, so the product does not have one.

## The prototype

Added in `5f2031c` and removed in `7325395`: `io.twinlog.bench.tables.SplitBenchmark`. It uses the product's off-heap tables and nothing else of it.

K threads each own the rows whose first key column hashes to them. An admission touches a user, a client ID, a new connection and
the one that it displaces, which are on unrelated shards, so a transaction cannot simply be sent to one thread. A batch runs in phases, with a barrier after each:

1. Owners read users and client IDs, prefetching as the sequencer does.
2. Each thread decides a slice of the transactions, and so learns the displaced connections.
3. Owners reserve the connections. Here and in phase 1, all but the first transaction to touch a key are marked as conflicted.
4. Owners write the rows of the others, with row images and undo images.
5. One thread runs the conflicted ones in order, and joins the images into one entry.

The serial order is the unconflicted and then the conflicted. With `--verify` each batch is replayed in that order on a single store,
and every owner found and the count of rows must agree. That passed with 5,000 devices, for K = 1 and 3.

It has no programs, locks, leases, indexes, sessions, replies or log, and routing by the arguments' keys is not timed. To stand for
the engine's other work, half of the runs add 1.6 µs of arithmetic to each transaction. That divides perfectly, and so flatters the split.

## The figures

A quiet virtual machine of eight AMD EPYC cores, two million devices, and barriers that spin briefly and then park. The engines take turns in one JVM,
and each figure is the median of 15 turns of 32,768 transactions. A cell is **million a second / µs of CPU a transaction**.

| work | keys | batch | one sequencer | K = 1 | K = 2 | K = 4 | K = 8 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| tables alone | uniform | 64 | 1.57 / 0.64 | 1.54 / 0.65 | 2.31 / 0.86 | 2.39 / 1.58 | 2.23 / 3.08 |
| | | 512 | 1.63 / 0.61 | 1.55 / 0.65 | 2.42 / 0.78 | 3.42 / 1.13 | 4.96 / 1.60 |
| | one | 64 | 1.69 / 0.59 | 1.23 / 0.81 | 0.81 / 1.68 | 0.75 / 3.56 | 0.54 / 9.10 |
| | | 512 | 1.61 / 0.62 | 1.18 / 0.85 | 1.11 / 1.14 | 0.95 / 1.67 | 0.95 / 2.76 |
| with arithmetic | uniform | 64 | 0.43 / 2.34 | 0.44 / 2.30 | 0.79 / 2.50 | 1.16 / 3.39 | 1.61 / 4.84 |
| | | 512 | 0.44 / 2.27 | 0.44 / 2.26 | 0.71 / 2.71 | 1.21 / 3.07 | 2.10 / 3.70 |
| | one | 64 | 0.47 / 2.14 | 0.40 / 2.47 | 0.35 / 3.35 | 0.31 / 5.77 | 0.26 / 12.4 |
| | | 512 | 0.44 / 2.27 | 0.41 / 2.42 | 0.41 / 2.62 | 0.39 / 3.14 | 0.39 / 4.25 |

A second machine was within 20% on uniform keys, and up to half faster on one key. Batches of 4,096 gained little more. Barriers that only spin
gave no steady gain on uniform keys, and on one key burned up to 22 µs a transaction.

## Why one sequencer

The gain is real, and the prototype does not show what it would cost to have. A program's keys may depend on any earlier read, so
the number of phases is not fixed. Range locks, indexes, leases, the memory budget and the undo of the tail all span shards. The loop would
wait at barriers for threads that a busy host has descheduled, while it also owes heartbeats. And the simulator's exact replay would need a second, threadless way to run the phases.

## Row images against replicated programs

The log carries row images. Replicating calls instead was **not built**; both sides were costed with a scratch benchmark, never committed, that
drives the product's engine with the wave and no sockets. Times are thread CPU, the medians of four runs on a loaded machine.

| for a wave transaction | row images | programs |
| --- | --- | --- |
| bytes of log | 194, outcomes included | 119 of arguments, plus the program, client and sequence numbers |
| a follower's time | 0.9 to 1.1 µs to apply | about 2.1 to 2.7 µs: the 81% of the leader's 2.7 to 3.4 µs that a profile puts in lookahead and running |

Programs would save at most 39% of the bytes, and LZ4 brought the same images to 117 B. They would cost eight followers two and a half times the CPU, and leave
a follower little speed to spare for catching up. Every follower would also need the disk rows that a program read, as of that position, so one slow
disk would stall its memory tables. Images need no reads, and can be applied over a copy that is still being taken. They stay.

## Where one lock manager ends, on paper

| limit | wave transactions a second | from |
| --- | --- | --- |
| One loop thread | 260,000 to 350,000 | Measured, flat out |
| The same with execution on four threads; on eight | 1.9 times that; 2.4 times | About 73% of the loop could be split (81% of the engine, less the kernel's 10%), at the prototype's best-case 2.7 and 4.8 |
| Any number of threads | 3.7 times | The rest stays serial: sessions, the entry, answers, Raft |
| A follower's one thread | about 1 million | Applying, as above |
| The leader's 10 Gbit/s link, nine voters | 750,000; twice that with relays | [fan-out](fan-out.md) |

So one lock manager ends near a million a second, where three limits meet. The steps there, in order: move the lookahead's parsing and hashing
to the threads that decode; split execution, falling back to one thread when a batch conflicts; apply images by shard, which needs no conflict
detection; relays. Beyond that the single order has to go: several memory logs, each with its own lock manager and its own keys. The wave could then be
split by client ID, if connections were keyed under their client and users were read from a cache on every shard. Transactions across
logs would need two-phase commit, and versions would no longer be one sequence.
