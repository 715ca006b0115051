# Reads that are checked at the commit

**Problem.** Written as `db.transact` with three reads and a write, an admission took a lock on the loop for each read, waited a round of the log for each answer, and kept
state on the lock manager in between. Nine nodes held 30,000 a second and were swamped at 60,000. With 40,000 transactions open, their state crowded out the commits that would have freed it.

**Decision.** An attempt keeps nothing on the lock manager. It reads from any node, and its commit is a one-shot program that repeats the reads and checks them.

## How a read is checked

| option | why not, or why |
| --- | --- |
| A version in each row | Eight bytes on every row, a change of both stored formats, and nothing for absent keys or ranges |
| `expect` on every column, as the first model did | It sends each row back whole, and cannot say that a range is unchanged |
| A fast keyed hash | The client must compute it, so it would know the key |
| **Run the same steps again and compare a SHA-256 of their results** | One step covers rows, absent keys, ranges, the end of a page, indexes, prepared programs and a table that was made again. Results under 32 bytes are sent as they are |

The check ends a segment of the program: steps and arguments are numbered from zero after it. So the client joins the pieces that it has already sent without renumbering them, and their results
are the same bytes as before. The pieces keep the function's order. A wrong guess that a read does not touch an earlier write then fails the commit's check, and does not pass for true.

An attempt that needs locks half-way, as to read its own write, sends the same joined program as its first locked part. The function does not run again for that.

Each shape of read and of commit is prepared once for each connection. The encoder turns literals into arguments as it writes, which also replaced the node's own rewriting of unprepared programs.

## Errors

A node that is behind can fail a read wrongly, so the read is then made again under locks. The joined program can fail before its checks run, as when it names no table, or inside a repeated read that has an
`expect`. The function then runs again under locks, where every error is true.

## Upgrades

A commit may be sent again to any later lock manager, and a node of 0.3.0 closes a connection that sends a check. One way out was a second form of each commit for old nodes, which would only ask what had
become of it. It was simpler for nodes to name protocol version 3 only at feature level 3, when no old node can lead again. Until then the client takes locks.

## Leaving each check out

One rule at a time was removed from the client, and the simulator run from seed 0.

| left out | first found by | as |
| --- | --- | --- |
| The check of a row | seed 0 | The model of the schema's changes; lost writes from seed 2 |
| Of an absent key | seed 1 | A lost write |
| Of a range; of an index read | seed 1; seed 1 | A phantom |
| Of the reads behind an exception | seed 13 | Real-time order |
| Of earlier reads, when an attempt begins to lock | seed 1 | A lost write |
| The test of whether a read overlaps the attempt's own writes | seed 2 | An inconsistent answer |
| The tie to the first read's epoch | none of 132 | Rows that are equal in both epochs give a serializable history. `CheckedReadsTest` has the case, and the workload now compares the epochs |

## Locks that outlived the deadline

A transaction that passed its deadline between two parts was never rolled back, so its locks stayed for the idle limit of two seconds. The client now sends a rollback with a timeout of its own, at the deadline
or when it gives up on a part. Letting the node end the transaction at its last part's deadline needs no message, but would break clients that give each part a short timeout.

Seed 7300000004777 fails on 0.3.0, and passes there once the client rolls back a part that it has given up on. Today's workload takes another course from that seed, so `CheckedReadsTest` has the two cases.

## Hot rows

The wave sends 350 transactions a second to its hottest client ID. No check can pass at that rate, and under locks each holder costs a round of the log and two round trips.
Every step below was run once, at 60,000 a second, and in each the hottest ID's queue still grew.

| a hot row's transactions | what happened |
| --- | --- |
| Lock everything that they have read | They held shared locks on busy users while they queued. Disk commits had a p99 of 5 s |
| Lock the hot row alone, in the order of arrival, and check the rest at the commit | Disk commits were back at 26 ms. The row still served under 300 a second |
| The same on workers, with no hop through the loop | No better, since the hops that remain are slow on a machine that is nearly full |

So a function that only reads the row no longer queues for it: a mark names the read's place in its function, and one current read needs no check.

**A wrong guess.** Started cold at 60,000, the blocking wave never recovered, and the lock queues were blamed. The profile showed the lock manager's workers at 22%, and two fifths of the driver
in its collector, which had up to 65,536 parked threads to go through. `bench measure blocking` now warms up gradually and keeps at most 8,192 calls open. Their waits count as before.

## What a blocking call costs

Most of it is the JDK waking and parking the carriers of virtual threads. At 150,000 transactions a second on 32 carriers, the function's own work was 27% of the carriers' time, and a third of the
client's event threads went on waking them. Nine nodes and the driver on 32 cores, the wave at 60,000 from 40 brokers, with no TLS and no hot IDs, three seconds of one run each:

| tried | p50, ms | p99, ms |
| --- | --- | --- |
| Nothing | 3.4 to 3.8 | 14 to 17 |
| Event threads pass at most every 0.5 ms | 4.8 to 5.0 | 15 to 16 |
| Six event threads that pass at most every 0.4 ms | 4.5 to 5.0 | 13 to 14 |
| Six carriers (`-Djdk.virtualThreadScheduler.parallelism=6`) | 1.8 to 1.9 | 5.9 to 6.1 |

Nothing in the client helped, so the benchmarks' JVM has six carriers. A cache of rows in the client would save trips, but with 40 brokers each would hit about half of the time,
and every change of a busy user would fail an attempt on each. It was not built.

## Results

Nine nodes and the driver on 32 cores. The first rows are three reads, a write and a hot counter, from nine clients, in runs of 5 s.

| measure | result |
| --- | --- |
| 150,000 a second, the JVM's defaults | p99 27 to 54 ms, and 393 ms in one run |
| The same with a heap of 4 GiB that is touched at the start | G1: swamped when cold, then 32 and 26 ms. ZGC: 29, 23 and 24 ms |
| The same with ZGC and eight carriers | 9.6 and 7.8 ms |
| 2,000 and 40,000 threads flat out, in turn, in one process | 120,000, 151,000 and 231,000 a second with 2,000; 99,000 and 417,000 with 40,000. The first of each was not yet warm |
| 1,000 threads on one row, from nine clients | 1,424 and 1,180 a second; 0.3.0 gave 1,230 and 1,754 |
| `bench measure blocking`, ten seconds of one run | 60,000 a second with p99 of 17 to 23 ms in each second. The hottest ID fell slowly behind, to 0.9 s |
| The same with `--hot-share 0` | p99 of 11 to 21 ms in each second |

The blocking wave misses its aim of 15 ms. Its median is about 5 ms at 30,000 a second too, so load is not the cause. It was 1.9 ms in the trial above, which had no TLS, a twentieth of the
devices, and followers that still applied on their loop. Which of those matters was not measured. A shorter trip would also let the hottest ID keep up.

## Light loads from many clients

A client's only open transaction began with a current read, which costs a round of the log. Forty clients that each make 190 transactions a second are usually in that state, so the log never kept its beat.
A client now begins with stale reads for up to a second after two of its transactions overlapped. A lone caller is served as before. Each figure is one run, with 40 brokers and TLS.

| | before | after |
| --- | --- | --- |
| 7,500 a second on three cores a node: cores of all nine; p99, ms | 6.9; 16 | 4.4; 11 |
| 60,000 a second on 32 cores: p99, ms. The first run had a busier host | 26 | 15 |
| 120,000 a second | Falls behind | Falls behind |

With [a thread for each core](thread-per-core.md) the first row was 4.6 cores. **The aims of 2.5 cores and of 120,000 a second are missed.** A follower pays about 60 µs for a read that wakes it.
Gathering light clients on one follower might save a core, but needs a rule for spreading them again, and was not built.

At 120,000 a second with no hot IDs, the machine has 22 to 25 cores busy. A trial build, which is not in this history, tried the following on a host of changing speed.

| tried | result |
| --- | --- |
| A blocked caller does not wake a napping event thread | No difference |
| Event threads pass at most every 0.3 ms; 0.7 ms | Up to two cores fewer, and no better p99 |
| Five event threads, not 16, and two workers a node | p99 of 15 to 43 ms in each second, against 39 to 2,000. That run had by far the quietest host |
| The same with hot IDs | Still falls behind |

A third of the client's samples are in the kernel, switching and waking threads, and the rest are spread thinly. So only fewer trips would halve the cost.
The hottest ID gets 700 transactions a second. Each holder needs a round of the log and two trips, and its queue then fills the driver's limit on open calls.
Showing a holder the last one's write before it commits would save the round, but an attempt is promised committed rows.

Functions that write nothing also joined that queue, once one of their runs had written. Such a commit now clears the mark. That has a test, but its only timing was on an overloaded host, at 43,000 a second, and says nothing.
