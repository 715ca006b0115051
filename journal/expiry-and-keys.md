# Rows that expire, and keyed requests

> **Overturned in part.** [No wall clock](bugs/t1-most-clocks-come-back-ahead.md) measures an outage any longer, and the lock manager [writes a keyed request's version](bugs/an-unnoted-version-leaves-the-history.md) itself.

## Where the time is kept

| option | verdict |
| --- | --- |
| A lease for each row | 100,000 leases at most, and none on disk |
| The deadline in the lease's field, and a table of deadlines of the store's own | Copies, checksums and rosters would each need a case for it |
| A hidden column and a hidden index | Chosen |

Adding a column is instant, and an index that leaves out nulls needs no build. So the first write that asks makes its table ready, and a table that never asks pays nothing. That
write is refused as `unavailable` for one flush, which clients retry by themselves. A step names its time to live as that column, so the wire format did not change.

A watch must tell an expiry from a delete, but a disk commit's record does not say who made it. The expiry also writes a note, and the note is the sign.

## Which clock

A wall clock is the usual choice, and one node that boots in the wrong year would then empty every table when it takes over. A count of steady time that stands still between
lock managers is safe, but runs later with each failover and each restart.

The lock manager notes its time ten times a second, and followers compare the notes with their own steady clocks. Each comparison is a lower bound, and the best of the last sixteen is
a few milliseconds short. A new lock manager forgets the comparisons with the one before the last, since that one's time may be ahead of what rows were last stamped with.

A reset loses the notes, and only a wall clock knows how long the cluster was down. The schema therefore keeps how far the cluster's time was ahead of the wall clock. Without it, a cluster that
was founded in 1970 and then had its clocks set would lose every such row at its first restart.

## Idempotency keys

The exactly-once records of the binary protocol belong to a client's session, and a session for each request would cost a commit to open and a place among the clients.
A record that the gateway writes after the answer is lost exactly when it is needed.

So the transaction writes its own record, through one new expression: the results so far. The rest is in the Java client, where the simulator can run it.
Any final failure is looked up before it is believed, since a request that has run before usually fails its own conditions.

A transaction cannot know its version, and a retry must not get a later one, which would outrank the claims that followed. The version is noted by a second transaction. If that
never came, the retry of a memory request watches the record from a version just before it, and the first change has the answer. If the history has moved on as well, the answer is `unknown_outcome`.
Since 0.7.0 the lock manager [writes the version into the record](bugs/an-unnoted-version-leaves-the-history.md) as it takes the position, so only older nodes leave that gap.

A disk record outlives a reset, and the history does not.

| option | verdict |
| --- | --- |
| Make up a version at the end of the old epoch | Built first. A power cut on real machines showed it to differ from an answer that had been given |
| Answer `unknown_outcome` | Built next. Six of 37,900 keys got it in a fault run, though they had committed |
| Let the nodes write the version into the record when they publish the commit and when they settle it | Chosen (`state.RequestVersions`) |

A reset moves an unsettled commit to the end of its epoch. So an answer still waits for the note, which is made in the commit's own epoch and therefore follows its settling.
If the epoch has changed by then, the answer is read from the record. Since 0.6.0 [the lock manager does that waiting](bugs/a-keyed-disk-write-ends-unknown.md).

## A million rows at once

`bench measure expiry` lets a million rows expire together beside the wave at 60,000 a second, twice in one cluster. The aims are one second, and a p99 of 10 ms. These are nine nodes and the driver on 32 cores:

| | first time: gone in s; p99 in ms | second time |
| --- | --- | --- |
| Before, two runs | 2.51, 2.88; 11.3, 14.4 | 2.26, 2.32; 7.7, 7.5 |
| After (86a7be0e), three runs | 1.39, 1.40, 1.66; 14.6, 15.3, 19.3 | 1.08, 1.08, 1.20; 3.6, 6.3, 6.5 |

**Once the code is compiled, the p99 is met and the time is narrowly missed. The first time, both are missed.** A node's first mass delete invalidates the wave's compiled code. The lock manager's compilers then took over 2 s of CPU, and the first 200 ms deleted a third as many rows as later ones, or fewer. The first time's p99 is worse than it was, though for half as long.

### The roofline

Rows go 150 ms late by design, and a sweep begins up to 100 ms after that. That leaves about 0.8 µs for a row. A delete cost the lock manager 0.8 µs and each follower about 0.9, so one thread on every node would have had no time to spare.
The log carries only about 15 bytes for a row, and is no limit. In fact the lock manager's worker was busy for just a third of the time.

### What each change gained

These are single runs of the second expiry, on three nodes and the driver on eight shared cores.

| change | gone in s | p99, ms |
| --- | --- | --- |
| None | 2.72 | 11.3 |
| Sixteen transactions in flight instead of eight, and compaction waits while the tables shrink fast (`engine.Shrinkage`) | 1.78 | 15.2 |
| Sixteen in flight, and a delete first looks for its index entry where the last one was (`memory.IndexKeeper`) | 1.80 | 11.9 |
| All three | 1.19 | 10.0 |
| On a slower machine: all three, with 24 in flight | 1.48 | 12.4 |
| There, also ending a worker's batch after each of the store's own transactions | 1.38 | 8.6 |

The compactor shut the gate again and again, to move rows that were about to go. Each node also searched the index for entries that lie side by side, and a follower did it twice, once to prefetch.
For random writes to an indexed table the guess costs about 1%: 701 and 693 ns against 694 and 690, with a disturbed run of 932 against 666.

### What did not work

| tried | result |
| --- | --- |
| Cutting the index into stretches for several workers | 1.57 s against 1.78 on different machines, and 1.79 against 1.48 on one, once deletes were cheaper. The workers met on hash buckets, so transactions ran about twice each. It took 100 more lines, and was not landed |
| Counting index entries in a round's work, so that followers use more appliers | 1.91 s against 1.38 |
| Transactions of 768 rows instead of 256 | 1.04 s against 1.08 on 32 cores, but the first time 1.65 s with a p99 of 25 ms |

The first guess was that one worker is too few. It was mostly waiting.

## What the features cost when unused

The builds just before and after they were added (ece637a3 and 8a235519) ran the wave flat out at the same moment, each on four cores of one machine, and swapped cores for each of six runs.
The later build had 1.04, 1.03, 1.04, 1.05, 0.94 and 1.05 times the rate. Taking turns instead showed nothing, since that machine's speed drifted by a factor of two.
In a profile of the wave on a later build, the features' classes had 122 of 202,396 samples.

## The other features

[Feature timings](../docs/feature-timings.md) has each through Java, HTTP and the command line. The worst gap was a keyed call of a prepared program, which was sent whole and compiled each time. Its keyed form is now prepared once,
with the key as a further argument. A keyed put of 1,000 rows went from 7.2 and 6.4 ms to 1.9 and 2.6, where the same put with no key takes 1.3 to 2.9.

The worst that is left is a bulk write with a time to live, at two to four times a plain one. The deadline lies in the row's block, so each write moves the row and all its index entries.

`bench measure columns --nodes 3` changes two tables of two million rows under the wave, on eight shared cores. The slowest of six changes took 63 and 53 ms in two runs, and no call was refused.
