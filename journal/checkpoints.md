# Checkpoints of the disk tables

A node that is beyond the disk log takes a RocksDB checkpoint: its source's files, as they are. That is the cheapest copy there is, and it has three costs.

## No other node has the same files

Each node flushes and compacts in its own way. Until 0.5.0 a copy therefore started again when its source died. Now it goes on with rows.

1. A source sends its list of files and level 0 first, and the other files in the order of their first keys. So any start of a checkpoint holds all rows up to some key. The change log's values [come last](bugs/a-broken-copy-of-a-long-change-log-begins-again.md).
2. When the source fails, the joiner opens what it has, and takes the missing files off the list (`PartialCheckpoint`).
3. The next source takes a snapshot, and sends the rows from that key on. Then it sends the earlier rows that its disk log shows to have changed, the gaps between its tables, and its state (`ResumedCheckpoint`).

The result equals that snapshot, and is installed in one step like any checkpoint. A third source goes on in the same way. The disk then has two origins, so it is [no witness](disputes.md) until a clean `verify`.

| option | verdict |
| --- | --- |
| Always copy rows | The source decodes and the joiner rewrites every row, which took about twice as long for each byte |
| Install rows of mixed ages, and let the log's replay even them out | Reads, comparisons, lending and `recover` would each need a case for a disk that shows no one moment |
| Keep the checkpoint across a restart of the source | Helps only if the source comes back, and pins its files meanwhile |

One run each, with 1.28 GB in rows of 500 bytes, and three nodes on eight shared cores: a wiped node was ready 7.1 s after its copy began, which is 180 MB a second, or under four minutes for 40 GB.
With the source killed at 58% and restarted, the rest took 6.4 s, and `verify` found all three the same. On so fast a link that is hardly better than starting again. It should gain where the network sets the pace, which was not measured.
So the copy starts again if less than a third has come, or if the log has grown by more than 16 MiB and a sixteenth of what has come.

## It copies damage too

Found by reading. Each part has a checksum, but that covers only its journey. A block that had rotted unread on the source arrived intact, so replacing
machines one after another could spread one bad block to a majority, which would all give up their votes when it was first read.

| where to check | verdict |
| --- | --- |
| On the source, before lending | It would find its own damage, and give up its vote while the joiner has none. With three seats that ends the majority |
| On the joiner, at the end | Reads everything again from the disk, while the node waits |
| **On the joiner, as each file is complete** | Chosen: the file is still in the page cache. The fetch ends like a failed write, and the next turns to another node |

The source is not told. It finds the damage when it reads or compacts that block, or serves a backup.

## The log must be kept meanwhile

A checkpoint is useless if the log has moved past it, so every node kept up to 16 GiB of log while a running node was behind. On nine machines
with 24 GB free, one follower in a write stall made the other eight fill their disks. The extra log is now held to a quarter of the room that
there would be without it (`Retention`). A bound by the tables' size was the other way; it says nothing about the disk, which is what runs out.
