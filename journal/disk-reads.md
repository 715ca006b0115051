# Disk reads that were wasted, or stood in the wrong line

> **Overturned in part.** The filter of absent keys [left the heap](recent-writes.md), and has no limit of ten million keys.

Three ordinary uses of a disk table went badly in 0.2.0. The figures here are single runs of three nodes on a machine that was busy with other work, so they show the kind of
change and not its size.

## A slow fetch was thrown away

A fetch can be used only while the recent writes reach back to its start ([mixed-commits.md](mixed-commits.md)), and those were forgotten after half a second.
After a million deletes at the head of a table, a scan with limit 1 steps over a million marks. Beside ten writes a second to any table, it was always too late, and was begun again.

| option | why not, or why |
| --- | --- |
| A floor for each table, so that writes elsewhere do no harm | It does nothing for a queue, which is written at one end and scanned at the other. Not built. |
| **A request holds the recent writes from its first fetch** | Chosen. It also covers a request with several slow fetches. The first design had avoided such pins as needless. A hold gives way once the recent writes fill a quarter of their room. |
| RocksDB's collector that merges files with many deletes | It acts only on files, whether or not anybody scans there. Not tried. |
| **Merge the files where a scan has met a long gap** | Chosen too, since a scan that succeeds after two seconds is still no good. `max_skippable_internal_keys` tells a scan that it has met one. |

With 32 clients scanning, 0.2.0 answered 6 scans in 12 s and failed 32. Now none failed. The first took up to 2.9 s, and after the merge, within 4 s, the median was 3 to 8 ms.

## Short scans waited behind long ones

A scan joined the line for long reads, four at a time, if its *limit* was high, and the default limit is. Now every scan is first tried with 32 rows and a bound on the deleted rows
that it may pass. Only one that fails the trial moves to the long line, having wasted those 32 rows. Followers take short scans from the line as they take rows.

At 4,500 scans a second over 300,000 prefixes of three rows, p99 was 8 and 10 ms, against 45 and 153 ms for 0.2.0 at the same moment. These runs of 5 s did not bring 0.2.0 to the collapse that longer ones had shown.

A prefix with few rows is also cached whole, as one value. A write looks up each prefix of its key and takes that value out. A set of cached ranges would serve any scan, and would need a
second ordered structure on every write; prefixes are what applications scan. With the cache, a scan in every call ran at 0.61 of the plain rate.

## Absent keys always missed

There is no end of absent keys, so caching them only evicts rows. Each went to the loop and to RocksDB, and a call that read one ran at a third of the plain rate.

| option | why not, or why |
| --- | --- |
| Know that a table is wholly cached | It works only for tables that fit. Not built. |
| RocksDB's own filters | They are behind the loop and a reader thread, which is where the time went. The last level has none. |
| **A Bloom filter for each table that needs one** | Chosen. At most four bytes a key, and 16 MiB in all, which is ten million keys. A call that reads an absent key ran at 1.04 of the plain rate. |

The filter is filled by a scan, and each fetch that finds nothing pays for 32 rows of it. So no setting chooses the tables, and a table of 40 GB that sees a few absent keys is hardly read.
The first scan of a table of more than 5,000 keys only counts them. A table with too many keys gets no filter, and its absent keys cost what they did.

## A line that ignored deadlines

The line took as many reads as the disk serves in a second. With timeouts of 300 ms, each read reached the head of the line just as its caller gave up, and its row was then thrown away,
so the retry missed again. The gauge now gives the expected wait, and a call joins only if that is at most two thirds of its time. A late row still goes into the cache.

A follower used to get 512 rows at once, and 100 ms for them. A slow disk could not do that, so its work was wasted and it was left alone for half a second. Its share now grows
while its answers take under 33 ms, and shrinks when they take longer.

Merging equal reads that wait in the line was considered. The second read of a row is served from RocksDB's cache, so it would save processor time but no disk, and it was not built.

## Not done

Followers' caches still do not add up by key.

## The rules as built in 0.4.0

### Reading a disk row

A disk commit stays in the outbox until it is settled (`manager.Settler`), so RocksDB is never ahead of what has been published. A read combines RocksDB with the recently published rows.

| step | where |
| --- | --- |
| The worker looks in the cache, and then among the recently published rows. Both are off the heap. | `disk.DiskRows.get`, `RowCache`, `RecentWrites` |
| A prefix with few rows is cached whole. If a table's absent keys are often sought, a filter rules them out with no read. | `disk.PrefixCache`, `AbsentKeys` |
| On a miss the run is undone and waits. If the read would come too late for its deadline, the call is refused instead. | `worker.ParkedCalls`, `disk.Fetcher`, `LineGauge` |
| Reader threads take the queued misses to RocksDB in batches. A long scan moves to a queue of its own, and any long run of deleted rows that it met is compacted away. | `disk.StoreReader`, `storage.RocksStore`, `Reclaimer` |
| If the lock manager's queue has waited for 3 ms, followers read rows and short scans for it. Each gets about 30 ms of work, and whatever it has not returned in 100 ms is queued again. | `engine.FollowerReads` |
| Each answer says which commits its store had. It is used only if the recently published rows cover every later commit, so those rows are kept until it arrives. The program then runs again. | `disk.Found`, `Holds`, `DiskRows.isUsable` |

Because of that last test, a follower that lags can waste time but cannot give a wrong row. A read replica gets its disk rows in the same way, from the node that feeds it (`engine.DiskSource`).
