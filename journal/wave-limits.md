# What limits the wave on one machine

**Result.** The wave holds about 1.3 times the rate of 0.3.0, and **the aim of twice is missed**. No rate was shown to hold for five minutes.
A transaction's cost is spread thinly, and a third of a follower's writing is memory latency that is already at its floor. Six small changes gain a few percent each.

Unless a line says otherwise, nine nodes and the driver share a virtual machine of 32 AMD EPYC cores, and CPU is in µs for a transaction.
Two hosts were used. The quiet one ran the wave at 1.0 to 1.3 million a second flat out, and the busy one at 0.36 to 0.9 million.

## The roofline

A small C program measured the busy host. Each thread had 512 MiB in huge pages.

| for each thread | 1 thread | 8 | 16 | 32 |
| --- | --- | --- | --- | --- |
| A turn of a loop of six additions, ns | 0.75 | 1.02 | 1.36 | 1.52 |
| A load that depends on the last, ns | 166 | 159 | 170 | 195 |
| An independent load, ns | 12 | 18 | 20 | 30 |
| A row write: a bucket and three lines, loaded ahead in batches of 64 and then written, ns | 53 | 77 | 96 | 160 |
| Copying cold memory, GB/s | 9.2 | 2.4 | 2.1 | 1.1 |

So **the 32 cores compute like 16**, presumably as two threads of each real core, and together they copy 35 GB/s. Waking a sleeping thread costs the waker 14 µs and the sleeper 16.

A commit of the wave has 2.3 row writes and 212 bytes of log. This is what a transaction needs at 1.2 million a second, with the costs of 16 to 32 threads.

| floor | how | µs |
| --- | --- | --- |
| Row writes | 2.3 on each of nine nodes | 2.0 to 3.3 |
| Cold copies | On a follower the log goes to the heap and the window, and the old rows to a sink and the history: 0.7 KB. The leader sends 1.7 KB | 3.5 to 6.6 |
| Wake-ups | 55,000 a second, as counted | 1.4 |
| All, with no computing | | 6.9 to 11.3 |

The wave takes 19 to 20 µs on the quiet host, and 26 on the busy one. About seven cores stay idle even under overload, while threads wait for a core as long again or longer: the work comes in bursts.
With 25 cores, the floor would allow 2.2 to 3.6 million a second. The copies' share is an estimate, since some of them find their lines in a cache.

| flat out at 1.22 million, before the changes below | µs | wake-ups a second |
| --- | --- | --- |
| Eight followers: appliers | 6.6 | 4,000 |
| Their loops, of which reading the entries is about a third | 3.1 | 7,200 |
| Their disk logs, compilers and collectors | 1.2 | 7,900 |
| The lock manager: workers | 3.9 | 9,500 |
| Its senders, loop and the rest | 1.7 | 4,900 |
| The driver's lanes | 2.2 | 13,600 |
| The clients' threads | 1.6 | 9,500 |

## A row write is not short of instructions

A throwaway program replayed two million commits of a recorded wave into one follower's tables. Its variants ran at once, pinned to one core, so that they shared the host's noise.
Two copies of one build differed by up to 4%, and in one session by a tenth.

Of 604 ns for a commit's writes, 253 go to loading ahead, and only 45 of those are instructions. The other 210 are 90 ns for each write, which is the floor above.
Leaving out the checksums saves 30 ns, the copies of old rows 45, and the leases' rosters 25. Nothing else stands out.

| tried, each on top of the one before | ns to read a commit | ns to write it | kept |
| --- | --- | --- | --- |
| As it was | 102, 104 | 527, 528 | |
| The prefetcher loads directly, without its list of lines, and loads overflow lines too | 101, 103 | 531, 553 | no |
| A bucket is searched with seven minima instead of a mask | 101, 104 | 535, 551 | no |
| Short copies have no loop | 100, 101 | 536, 548 | no |
| The hash has one plain loop, and short numbers are read without a branch | 110, 113 | 550, 556 | no |

These changed the writing by under 4% either way: loading 48 or 256 rows ahead instead of 128, asking for huge pages when the stock is empty (nine tenths of the memory has them already), no loop unrolling, no range check elimination, and more inlining.
None of them has a commit.

## What each change gained

Settings were switched in a running cluster every two seconds, in three or four rounds. The figures are medians.

| change | measured | kept |
| --- | --- | --- |
| The driver's lanes wake every 1 ms, not 0.5, above 600,000 a second | At 1.18 million: driver and clients 4.09 to 3.70, and p99 8.3 to 6.6 ms | yes |
| A worker loads 16 calls at a time, not 64, so their frames stay in the cache | There: lock manager 5.66 to 5.47. At 700,000: 8.40 with 8, 8.29 with 16 and 8.51 with 32 | yes |
| The lanes load their table of open calls ahead | At 700,000: 4.63 to 4.47, which is near the noise | yes |
| `-XX:+UseCondCardMark`, so that threads do not share lines of the card table | Two clusters in turn, flat out: followers 14.3 to 13.6, lock manager 7.5 to 7.3. One thread alone gains nothing | yes |
| A burst's batches and sinks do not replace the spare ones (`Spares`) | Three nodes on eight cores, one run each: 5.5 to 3.9 MB survive a collection on the lock manager, and its pause falls from 2.4 to 2.0 ms | yes |
| A follower makes no cursor for each transaction | They were 23% of its garbage. No gain in CPU was measurable | yes |
| Entries stay open for 1 ms, and hold up to 512 KiB | At 1.18 million: lock manager 5.66 to 5.31, but p99 6.6 to 7.5 ms | no |
| Followers that the majority does not need get 1 MiB at a time, not 256 KiB | Followers 10.2 to 10.4, and p99 8.7 ms | no |
| Rounds gather for 8 ms, and have half as many appliers | At 300,000: followers 18.8 to 16.8. At 1.18 million nothing. Reads on followers would be 6 ms staler | no |
| Twice as many appliers | Followers 10.2 to 11.3, and p99 9.1 ms | no |
| Appliers yield after each 256 rows | Nothing on the quiet host. On the busy one, p99 5.0 to 4.0 ms at 300,000 | no |
| Appliers in the scheduler's idle class | p99 15 ms | no |

These were not built:

- **Merging the writes to one key within a round.** Nine tenths of the keys are uniform among millions, and a watch needs every old row.
- **Keys' hashes in the log.** Hashing is 8% of a follower's loop, or about 1% of all. It would need a new format and a longer log.
- **Old rows only where a watch is open.** It would save about 3% of all, and a watch could no longer resume on another node.

## The bad second

Earlier runs each had one second with a p99 of 50 to 100 ms. A likely cause is **a full collection on the lock manager**: those that nodes logged took 76 to 110 ms. They were seen in overloaded runs, and not matched to those earlier seconds.
Under overload, as while two million devices are loaded, up to 25 MB survive each young collection, and the survivor space holds 8. That fills the old generation with garbage. A steady wave then adds 0.2 to 0.5 MB for each collection, seven times a second at 1.2 million.

Young collections themselves stop the lock manager for 2 to 6 ms, which is about 2% of the time, so they are a large part of p99.
The serial collector had shorter young pauses on followers (p90 3.1 to 4.4 ms against 6.7 to 10.7), and about the same on the lock manager. It was not chosen, since its full collections have one thread and were not timed.

## The final figures

A throwaway driver like `scripts/ladder` began at 85% of the flat-out rate, and went up by 8% after a run that held and down by 10% after one that did not. The new build is abbf44ac, or one a few commits before it. No answer was wrong.

| | flat out, thousands | p99 in ms at each rate, in thousands | nodes; driver and clients, µs flat out |
| --- | --- | --- | --- |
| 0.3.0, quiet host, runs of 6 s | 639, 770 | 650: 6.5; 700: 7.1; 760: 10.1 | 22.0; 5.8 |
| New, in turn with it | 908, 999 | 850: 5.9; 920: 7.1; 990: 160 | 19.6; 4.5 |
| New, the other host in a calm hour, runs of 20 s | 989 | 840: 7.6; 910: 6.8; 980: 8.1 | 20.9; 4.0 |
| The same with TLS and credentials, straight afterwards | 690 | 590: 16; 530: 8.1; 570: 7.4 | 28.0; 4.8 |

The first two rows are one cluster each, so the ratio is weaker than three alternating runs of 20 s would make it. The host was busier during the TLS run, so not all of that loss is TLS.

**Five minutes at 880,000** followed the third row. The cluster kept up and no call failed, but p99 was 376 ms. The median second had a p99 of 5.5 ms, and 20 seconds were over 10 ms.
Nine of those were in a row, from the 108th on, and reached 719 ms. The rise took five seconds, so it was no single pause. Its cause is unknown, and no lower rate was tried.

Twenty named shapes and five drawn from seed 60127731 ran on three nodes with the driver on eight cores, for 6 s each, three times in turn with 0.3.0. One build's runs differed by up to a factor of three, so small losses would not show.

| ratio of the medians, new to 0.3.0 | shapes |
| --- | --- |
| 0.96 to 1.24 | The five drawn ones, and thirteen of the named. `index` ran at 498,000 against 502,000 |
| 0.66 to 0.90, with runs that overlap | `skewed`, `long-keys`, `ordered-children`, `one-key`, `leased`, `absent-read`, `similar-keys` |
| **0.39, 0.55, 0.78 and 1.04**, on four machines | `plain`, which runs first |

So **a new cluster on one small machine is slower than 0.3.0 for its first half minute**. The followers drill then, and the compilers take 2.5 to 4.5 of the eight cores. Afterwards the same shape went from 404,000 to 891,000.
Neither three compilers instead of seven nor the JVM's own trap limit cured it, in twelve runs each. [The drill is the cause](after-a-failover.md#should-the-drill-wait-for-a-machine-with-room), and putting it off cost more than it gained. `cold-read`, the mixed counters and `thousand-clients` were not run.

## Wrong guesses

- That the row path had a third to give. Four changes that each removed instructions gained nothing.
- That idle cores were headroom. They are second threads of busy cores.
- That large batches would pay as well at the peak as at a light load. At the peak they are large already.
