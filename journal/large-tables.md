# Disk tables that do not fit in memory

## The problem

With a user for each of 3.9 million client IDs, nearly every admission misses the row cache twice: 66,000 reads a second under the wave.
Nine 3-core machines with 15 GB each committed 13,000 to 30,000 of the 60,000 offered, and calls failed at their deadlines.

## Size was not the cause; the page cache was

The old code (95c25c3) holds 60,000 a second against 17 GB, on three 8-core machines and on nine 3-core ones, as long as the users'
files are in the page cache. Dropping that every second (`echo 1 > /proc/sys/vm/drop_caches`; *cold* below) brings the old figure back. The first
run had loaded its filler after its users, on machines with less memory than data, so it was probably cold; that was not recorded.

| Wrong guess | What was measured |
| --- | --- |
| Running twice, and the hand-overs, fill the loop | The loop was 54% busy, and a quarter of that was waking other threads |
| Partitioned indexes thrash the block cache | A warm get costs 8 to 14 µs. A clock cache, a larger share for indexes, pinning level 0, `multiGet` and `mmap` all gave 8 to 12 in runs whose order mattered as much |
| Level 0 is backed up after the load | It had three files |

Cold, there were two limits. The pool had a reader for every two cores, so four reads at a time; a reader waits for the disk, and cores have nothing to do with it.
And only the lock manager read. A read from these virtual disks costs about 30 µs of kernel time, which a 3-core machine cannot afford 66,000 times.

## Options

Committed a second, of 60,000 offered, cold for 20 to 30 s. `bench wave --connect … --user-per-device --filler-gb N`, one run each.
The lock manager was not always on the same machine, and machines differ.

| | Three of 8 cores, 20 GB | The same, 30,000 reads a second for each disk | Nine of 3 cores, 17 GB |
| --- | --- | --- | --- |
| 95c25c3: 4 readers | 31,000 to 48,000 | | 19,000 to 28,000 |
| 32 readers; refuse after 100 ms of queue (2e752cc) | 60,000 | 31,000 | 26,000 to 40,000 |
| 32 readers; refuse after 1 s (much as e6e7f2e) | | 23,000 to 44,000, with 200,000 calls open | 33,000 to 45,000 |
| **And followers read too** (bed66ca), all of them cold | | **60,000** | **60,000**, at p50 30 to 55 ms |

**Followers.** A fetch says which commits the store had, and is used only if the recent writes cover that span ([mixed-commits.md](mixed-commits.md)).
That holds for anybody's store, and read replicas already asked this way, so the protocol did not change. Followers take from the head of the
lock manager's own line, once it has stood for 3 ms. Sending each miss to a follower as it arrives was dropped on paper: with two lines, refusing
because one is long starves the other. A follower that is late, stale or dead costs its 64 rows 100 ms, and is then left alone for half a second.
Giving each follower a range of keys would also add up their page caches. That was not built.

Ordinary seeds seldom queue a read, so the simulator was also run on a scratch build that asks followers first, for every row: 29,700 seeds, with no wrong answer.
Two stalled, for reasons that have nothing to do with reads, and stall on the ordinary build too. Warm and flat out, with three nodes on 8 cores, asking followers cost 3 to 4% on a fast machine (320,000 a second) and gained half or more on a slow one.

**Refusing.** The line has room for as many reads as it served in a second, and past that a request is refused at its first miss, before it waits.
The first choice was 100 ms, and it was a mistake. A refusal costs nearly as much CPU as a commit, and the driver retries within 64 ms. Once warm again, the nine
worked off their backlog at 67,000 a second while refusing 200,000; with 1 s they refused none and did 75,000 to 105,000. With three nodes and the driver on 8 cores and
20,000 disk commits beside, 100 ms was still refusing 280,000 a second after a minute and a half, and 1 s refused none.

With every disk held to 8,000 reads a second, three nodes committed 14,000 to 24,000 in each second, refused the rest as `overloaded`, and timed out nothing.
A caller whose deadline is under a second can still time out in the line.

With everything in the page cache, `bench measure cache-misses --seconds 4` finds 168,000 a second within 10 ms on nine nodes (e6e7f2e, 24 cores).

## The sizes that were run

All offered 60,000 a second, with a user for each client ID. The users and permissions are 1.8 GB, and the rest is filler that nothing reads.
No call failed and no answer was wrong.

| Nodes | Each holds | Commit | Result | Most resident |
| --- | --- | --- | --- | --- |
| Seven, on 24 cores of one machine. The filler's files were hard links to one loaded store, and all was in the page cache | 40.6 GB | bcb703b | 30 s: p50 1.0, p99 1.8 ms | 1,541 MiB |
| Nine 3-core machines with 12 GiB of memory and 24 GB of disk | 17 GB | bed66ca | 100 s, 30 of them cold: p50 17, p99 170 ms. Warm, p50 7 ms | 1,729 MiB |
| Three 8-core machines with 24 GB of disk; one wiped under the load | 21 GB | 2e752cc | Its tables were back in 111 s. Over 240 s, p99 6.2 ms | 1,675 MiB |
| Three linked as above, on 8 cores shared with other work; one wiped, and rebuilt into a RAM disk | 40.7 GB | 592078a | Ready in 247 s. The wave fell up to 9 s behind and caught up | 1,647 MiB |

Nine linked nodes did not fit, because each writes about 3 GB of its own. A rebuild runs at the 200 MiB a second that a checkpoint is allowed.
Seven minutes of `--user-per-device --fresh-ids` on three nodes took the lock manager to 1,871 MiB (c1fbdfd).

Loading found a hazard too. A follower fell behind, so the other eight kept 12 GB of disk log for it, and their disks filled up. The extra log is now limited by the free room.

## 40 GB, loaded through the client

One seat of 0c743ac8 with the default memory, on eight cores of a machine with two to four times as many busy threads as cores.

| Step | Result |
| --- | --- |
| 4 GB of rows of 500 B with scattered keys | 7 to 27 MB a second, and about 12 bytes written for each byte loaded |
| 36 GB of rows of 4 KB in key order | 40 MB a second throughout, and 4.8 bytes written for each. At most 1,573 MiB resident |
| A start with none of the tables in the page cache | Ready in 4.2 s |
| The wave at 20,000 a second through that start, over a million equally busy users | It was 19 s behind at worst, and had caught up after 40 s. Then p99 was 19 to 100 ms, as before the kill. The run was ended before its last check of the tables |
| Dropping the tables during a `verify` | No space came back in 90 s, since a snapshot was held. After a restart, 7.6 GB came back in 40 s |

The cold run showed [one bug](bugs/a-cold-read-is-refused-for-anothers-flood.md). A drop reads all that it frees. Deleting whole files would be quicker, but could take the file that holds the range's deletion.

Five seats of da548257 on eight shared cores held 2.1 GB each, under a wave of 2,000 a second. A wiped seat was ready after 24 s, of which the copy took 16.
Wiped again, with its source killed halfway, it went on from another node within a second, and was ready after 14 s. No call failed. At the 200 MiB a second that a copy is allowed, 40 GB would take over three minutes, as the table above shows.
