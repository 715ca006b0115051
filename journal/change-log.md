# One change log for watches and backups

> **Overturned in part.** The change log now lies in [a column family of its own](writing-once.md).

## The problem

A watch could resume only from the memory log's window, so a reset always lost its place, and a rolling restart under load did too. The only cure for a mistaken delete was the last full backup.
Both need the same thing: the recent disk commits, under versions that no later event changes, on whichever node answers.

## The design

A disk commit gets its final version when it is *settled*. At that step `ChangeLog` writes it into the table store, in the same batch as its rows. So it is the same on all nodes, needs no flush or recovery of its own,
and comes with any copy of the tables. A commit that only a later lock manager published, or that a reset overtook, is settled like any other.

- **Keys are segment, table, version.** A cut is one deleted range. A watch reads no other table's rows, and a dropped table's changes can go at once, which keeps the promise that its rows leave `tables/`.
  They wait only for a continuous backup that has reported to the cluster, since the moment before a mistaken drop is the one that people want back.
- **The lock manager decides the cuts**, in a command of the disk log. It ages segments on steady clocks, so [no wall clock](bugs/a-wrong-clock-cuts-the-change-log.md) empties the log.
- **A checksum is chained through the commits.** It finds damage in a backup's files, a full backup of another history, and a cluster whose disks went back. Mixed into the restored header, it keeps seats at different points from founding one cluster.
- **The log lists its epochs**, each with its id, its last disk index and the position up to which its order is sure. So a watch learns that [the disks went back](bugs/a-watch-misses-that-the-disks-went-back.md), and no read [stops short of a moved commit](bugs/a-backup-passes-a-moved-commit.md).
- **One stateless call reads it**, `ReadChanges`. A backup and a watch of several tables poll it. A watch of one table keeps its quick path through the memory log, and `GapFiller` in the client replaces a gap with the changes that it stood for.
- **A backup repeats stored rows**, index entries among them, and schema edits. So a restore runs no transactions and rebuilds no index. Each commit carries the expiry time, or rows would expire late by the age of the full backup.
- **A file of changes has a header that is rewritten after each synced append.** Without it, a copy that was cut could not be told from a crash in mid-append.

## Options that were not built

| Option | Why not |
| --- | --- |
| Keep the disk log for longer | It would cost no second write. But a copy of the tables brings no log, nodes cut it at different places, and it has results and memory rows but no final versions |
| Feed every watch of a disk table from the change log | Settling takes 20 ms and a flush more, and brokers close a revoked user's connections through such watches |
| Store only old rows, and read new ones from the table | Inserts would be nearly free, but reading a change would need an index of the log by key |
| Leave large commits out | An import would be a gap for watchers, and a new full backup for every follower |
| A column family for the log | It would spare the merges below. Checkpoints, salvage and the way back to 0.5.0 all assume one family. It is the next thing to try |

## What it costs

All runs were on a crowded machine, so the figures are CPU time, and variants ran side by side.

**Following.** Three nodes ran the wave at 20,000 a second, with 300 disk writes. The follower was stopped and continued in 45 random pairs of windows of about a second. The nodes used 1.764 cores without it and 1.783 with it:
1.1% more, with a standard error of 1.6%. The follower itself used 0.016 cores, and its folder was 243 ms behind in the median and 345 ms at most. The log was being written in both cases.
An earlier try with eight pairs of 8 s varied by 10% either way, and showed nothing.

**Bulk loads.** `twinlog import` wrote two million rows of 200 B that do not compress to one node. These are seconds of CPU in one run each. "Storage" is RocksDB's flushes and merges, and the tables' writer.

| Keys | Log | Storage | Whole node | Elapsed |
| --- | --- | --- | --- | --- |
| In order | none | 17.2 | 53.6 | 61 s |
| | never cut | 22.2 | 61.4 | 64 s |
| | cut at 256 MiB | 26.0 | 65.7 | 64 s |
| Random | none | 34.4 | 82.1 | 90 s |
| | never cut | 50.3 | 98.4 | 90 s |
| | cut at 256 MiB | 53.8 | 102.4 | 93 s |

So the log is not free here: 15 to 25% more CPU, and up to 5% more time for a load that waits on its commits. A load that is bound by the disk would lose more. Memtables fill twice as fast, so level 0 is merged twice as often.

Two changes came of this. With keys in order, one file held the last rows and the newest changes, and so overlapped all older changes. Splitting files by the key's first byte took merges from 4.9 s to 3.2 s, against 2.1 s with no log.
Each cut also forced a flush and a merge, which took merges from 3.2 s to 6.8 s. Cuts are now merged every five minutes, and they add a third.

A reset can give a commit a second version. [What a version means](versions.md) says why, and how a watch copes.
