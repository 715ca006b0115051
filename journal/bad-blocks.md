# Telling a bad block from a disk that is only away

## The problem

In 0.2.0 a store had two faults: a failed checksum or a missing file was damage, and everything else was a refused write. A block that gave EIO on
reading was therefore a refused write. The disk passed the write probe, the node reopened the same file, and it failed again, for ever. A backup from that
node waited out its ten minutes, because a failed store never calls back. "Missing" was found by matching English words in RocksDB's message.

## Options

| option | verdict |
| --- | --- |
| Any error on a read is damage | Rejected. A lack of file handles fails reads too. So does a storage network that drops out, and it does so on every node at once, which would all give up their votes. It also misses a bad block that a background merge meets, since that shows up as a failed write |
| Damage on the second failure in a row | Rejected. A nearly full disk does the same |
| Take errno from RocksDB | Not possible. RocksJava gives a code and a subcode, and EIO has no subcode |
| Read the files through before reopening | Chosen |

The node first stops as for a refused write. Once the disk takes writes, and before the reopening, it reads every file of that store. A file is damaged if it fails
before and after a synced write to the same folder. The scan is skipped after "no space", which has a subcode. Its cost is one sequential read of the store,
while the node is out of service anyway. I did not time it on a large store.

"Path not found" has a subcode in C++ and none in RocksJava, which reports it as `Undefined`. `DamageTest` deletes each kind of file, so it would notice a change.

A backup now listens for the end of its store, and the command starts again on another node, also in mid-copy. While a node checks its tables the command asks
it for a sign of life each second, so a paused node is not given ten minutes either. `BadBlockTest` preloads a small library that gives a real node EIO on one block.

# Giving back the room of a dropped table

A drop is one range deletion. On an idle store it stayed in the memtable, so nothing was merged and checkpoints linked the old files.

| option | verdict |
| --- | --- |
| Only flush after a drop | Not enough. RocksDB then merged a table of 30 MB by itself, which made my first test pass without the new code. It left one of 2 MB |
| `deleteFilesInRanges` | Not tried. It leaves the files at both ends, and may delete the file that holds the deletion |
| Compact every file that has a range deletion | Not tried. A flushed file spans all keys, so that rewrites the whole store |
| Write a note with the deletion, and compact its range | Chosen. The note survives a crash and travels in a checkpoint |

Three nodes, a table of 300 MB of random bytes, one run each:

| | `tables/` before | 5 s after the drop | 20 s after | the next backup |
| --- | --- | --- | --- | --- |
| 0.2.0 | 289 MiB | 289 | 289 | 298 MB |
| With the notes | 287 MiB | 5 | 5 | 18 kB |

The disk log still holds the rows until it is cut, within its usual 512 MiB. Rows that are deleted one by one, and tables that 0.2.0 dropped, wait for RocksDB's ordinary merges.
