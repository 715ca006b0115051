# Finding divergence

> **Overturned in part.** A majority of the seats no longer decides: [a majority of independent copies does](disputes.md). The disks are also [compared all the time](routine-comparisons.md).

## The problem

Release 0.2.0 never compared two nodes' tables. A fork of the disk log showed only as a crash, much later, and a wrong memory row would be served for as long as the process ran and then
copied to the next joiner. Running transactions on several threads makes this more pressing, since followers that apply the log in order are the only witness that the threads kept to it.

## Where to compare

The lock manager's tables are ahead of the commit point, so "after entry N" is a state that it has only for the moment in which it closes that entry. These options were weighed on paper, and one was built.

- **Every node notes its sum at every entry, or every 256th.** No new record is needed, but several threads would have to pause for entries that they did not choose, and an idle cluster never reaches the next one.
- **The lock manager chooses, and says so in the log.** It already has a way to read at its tail, for copies. Chosen.

Putting the lock manager's own sums in the mark means that no message is sent while all agree.

## What a running sum cannot see

A sum that is adjusted by each write describes the writes, not the rows. A bit that flips in a row changes it only when that row is next replaced, and indexes are not in it. So each mark also names a slice of 64 KiB,
which every node really reads. The full comparison is the same thing at a higher rate.

The first idea for a full comparison was for each node to scan alone and check the result against its running sum. Under writes that needs every write to ask whether the scan has passed its key, in the hottest code of the node.
Slices at marks need nothing from the tables but a scan that can resume.

## Disk tables

A sum over the rows, like that of the memory tables, was rejected twice over. It needs a starting value, which means reading 40 GB on each node during an upgrade. And the old row that it subtracts would come from the log,
not from the node's own store, so it would see no more than a hash of the changes does. The chained hash needs no starting value. It begins at a log entry, because nodes are upgraded at different times.

The disk tables have no slices that go round. RocksDB checks its own blocks, and a slice would need a snapshot on every seat each time.

## Who is wrong

The lock manager is not trusted more than others: with several threads it is the likeliest to be wrong. Only a majority of the seats convicts. With no majority, dropping either side could drop the only right copy, so both go on and report it.

A convicted node could simply exit. It would then lose its vote in the memory log and its explanation with it, and depend on something to start it again. It takes a copy in place instead, as a voter that has fallen behind does.

## A rebuild hides bugs

A node that heals itself would let a real bug pass every other check. So the simulator fails a seed on any conviction, and the fault runner and the benchmarks fail if any node has had one since it started.

## The rules as built in 0.4.0

### Divergence

Nodes that apply the same logs must have the same tables. `io.twinlog.core.integrity` checks that they do.

The lock manager ends an entry with a **mark** four times a second, or every five seconds when nothing is written (`Marker`). It makes the mark at its tail,
and every other node reads it just after applying that entry, so all look at the same position. A node that is still copying passes it over.

| the mark carries | which finds |
| --- | --- |
| The sum of a hash of every memory row, kept up to date by each write | A lost, extra or wrong write, at the next mark |
| The sum over the next 64 KiB of memory rows or index entries, read for this mark | A wrong index, or a row that changed by itself. The slices go round 500 MB in about half an hour of writes |
| A hash chained over every change to the disk rows, and its index in the disk log (`DiskChecksum`) | A disk with another history. The chain is stored with the rows, so it outlasts restarts and goes with a checkpoint |

A node that agrees says nothing. One that does not asks every seat for its value at that place, and the lock manager, being asked, does the same (`Inquiry`).
A node with a majority of the seats against it drops its memory tables, gives up any lead, and takes a copy. It keeps its vote in the memory log. If its disk
differs, that also gives up its vote and is set aside. With no majority nothing is dropped, and the nodes report a dispute.

**A full comparison** (`Verification`) leads all nodes through every slice, with one mark each 2 ms at most. A mark in the disk log has every seat take a snapshot of its
table store and read that. The lock manager compares the totals table by table.

**Limits.** A disk row that changes inside RocksDB and still passes its block's checksum is found only by a full comparison. A wrong write that the lock manager
also logs is the same everywhere, so no comparison sees it. A node serves from a wrong row until that row is found.
