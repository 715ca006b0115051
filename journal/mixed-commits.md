# Mixed commits

> **Overturned in part.** A row's next writer [no longer waits for the publish](busy-disk-rows.md), [commits share an entry](disk-batches.md), and a moved commit has [a cursor and a fencing token](versions.md).

## The problem

One transaction may write a disk table and a memory table. The disk part must survive the loss of every process; the
memory part must vanish with its epoch; nobody may see one part without the other; and the 60,000 memory transactions a
second that read the same user rows must not wait for a flush.

## Options

| option | why not, or why |
| --- | --- |
| Two-phase commit between the logs (prepare in both, decide in the disk log) | Two flushes, and prepared memory rows must block their readers until the decision. |
| The memory part in the disk log only, applied to memory from there | Replaying the disk log after a restart would write memory rows from an older epoch, and memory tables would have two writers with no common order. |
| Memory first, then disk | A failover between the two leaves a visible memory part whose disk part never commits. |
| **One disk entry with both parts, then a publish in the memory log** | Chosen. One flush. The memory log's order is the serial order of everything, so a reader of disk rows is simply ordered before the publish. |

These were compared on paper; only the last was built.

## Reading disk rows "as published"

A commit is in the disk log some time before it is published, and a reader must not see it in between. Three ways were
weighed:

1. Apply to RocksDB at the disk commit, and keep before-images for readers. Every node that serves reads needs the
   before-images, and a checkpoint can be ahead of a node's memory log with no way back.
2. RocksDB snapshots, one for each published position. Thousands a second, and none survives a restart.
3. **Keep RocksDB behind.** A commit waits in an outbox until a later disk entry (a *settle*) notes that its publish is
   committed. Published writes that RocksDB may lack are laid over what it returns. Chosen.

The third needs no coordination with the disk threads at all. A fetch reports only that the store had everything through
one index and nothing after another; if the overlay covers that span the answer is exact, and if not it is fetched again.
A first sketch pinned the overlay for each fetch under way. Checking at the point of use turned out to need no pins, and
the same check lets a read replica, which has no disk, fetch from another node.

The price is that each disk row is written to the table store twice (outbox, then table). Both writes go to the memtable,
with no write-ahead log.

## The publish carries the disk rows

The starting design had a small publish, with only the memory part. Watches changed that: they need old and new disk rows
in the order of the memory log, on every node, replicas included. With the rows in the publish, watches, the read cache and
the overlay all follow one log. A bulk load of disk tables now passes through the memory log's window as well, and shortens
it for that time.

## The version of a commit that a reset overtakes

A commit whose settle never happened has no known position: the memory log that held it is gone. It is reported at
2^62 plus its disk index, after all else in its epoch. If it had in fact been published, and only the answer was lost,
that is an upper bound rather than the version that watchers saw. Assigning the position before the disk commit would
make it exact, and would make every memory transaction wait for the flush.

That upper bound was a wrong answer in 0.2.0. Commits were settled every 20 ms. If the answer to one write was lost, a second write to the row was answered within
that time, and a reset followed, the first came back as 1.4611686018427387911 and the second had 1.7. The checker had let such versions stand anywhere in
their epoch, so no seed objected. It now requires the writes to a disk row to rise, and `FencingTest` holds the case.

| option | why not, or why |
| --- | --- |
| Reserve a position when the commit is submitted, and report that | It ranks rightly against all writes, memory rows too. But a read with a higher version may not have seen the commit, and nothing in the version would warn of that. |
| Hold the locks until the commit is settled | A second flush while the rows are locked. |
| **Settle what is published ahead of each batch of commits** | Chosen. A later writer of the row already waits for the earlier publish to commit, so its entry follows the settlement in the disk log. The two share a flush, and the format is unchanged. |

The first two were compared on paper. A memory write still needs no disk, so it can rank below an earlier mixed commit that a reset overtook; both rows are gone by then.
