# Checkpoints of the disk tables

A node that is beyond the disk log takes a RocksDB checkpoint: its source's files, as they are. That is the cheapest copy there is, and it has three costs.

## It starts again if its source dies

| option | verdict |
| --- | --- |
| Go on from another node's files | Impossible: each node flushes and compacts in its own way, so no two have the same files |
| Copy rows by key, with the log's entries in between, as the memory tables do | Can change source, but the source decodes and the joiner rewrites every row, and each step needs its own case for crashes |
| Keep the checkpoint across a restart of the source | Helps only if the source comes back, and pins its files meanwhile |
| **Start again** | Kept. It costs at most one more copy, in the rare case of a second failure during a rebuild, and commits go on meanwhile |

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
