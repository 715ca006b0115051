# A counted budget, and the rest of the 2 GB

> **Overturned in part.** The heap is now [320 MiB](bugs/f4-less-room-for-tables.md), not 352.

[The design before](heap-budgets.md) measured the live heap and refused work when it was high. Legal callers still ended nodes: 64 HTTP
watchers that did not read, or a wide schema with a copy for each credential. A node with full tables reached 2,191 MiB against its 2,048,
although the tables had only 954.

## Why counting works now

That entry rejected a counted budget because each part had to guess at its copies. Three things have changed.

- A call stays in its frame until it runs, and its answer is bytes. So what waits is an array whose length is known, and no guess.
- What cannot be counted, the working memory of a large run, is not shared out but taken in turns: a worker's run stops at 512 KiB and
  starts again under the node's one permit.
- One rule serves every pool: nobody may hold more than is still free. The largest holder is refused first, with no sizes to tune for each part.

The pools add up to 112 MiB of a heap of 352. The rest is for one large run, one large frame, entries on their way, clients' records and connections.

## What counting missed

Counting is only as good as the list of what is counted. These were found by reading for anything whose size a caller chooses, and in heap dumps under `CrowdTest`.

| Not counted | Size | Now |
| --- | --- | --- |
| The buffers of a run that was undone, and a worker's reference to those of its last batch | 38 MiB in one dump; up to 32 MiB for each of 8 workers | Shrunk in place |
| Scratch buffers that kept their largest size | About 30 MiB in one dump | They keep 512 KiB at most |
| Slots of prepared programs, and exceptions of confirmations | Up to 36 KB and 512 KiB a connection, by arithmetic | Counted |
| Spare room in clients' records | Up to 256 KiB a client, by arithmetic | 8 MiB in all |
| Prefixes of watches | Up to 256 MiB, by arithmetic | 20 MiB with the watches |
| The first 4 KiB of each account | Up to 160 MiB for 10,000 connections, by arithmetic | 1 KiB |
| A large message to each peer, copied and encrypted whole | 16 MiB for each peer | Fed to the socket in pieces |
| The kernel's buffers for clients that do not read | 8 GB for 9,000 connections | 128 KiB unsent for each |

## The process

The wrong guess was that the heap was the hard part. The first split gave the heap 384 MiB and the rest of the process 184, and the first crowd took
nodes of `1g` to 1,451 MiB. Three nodes with TLS and all callers shared one overloaded machine, and each row is one run of 20 to 60 s.

| Step | Most resident of `1g`, MiB |
| --- | --- |
| The first split | 1,451 |
| glibc's threshold for mapped blocks fixed, so that it stops keeping RocksDB's freed blocks of many megabytes | 1,184 |
| Heap of 352, pieces to peers, exact RocksDB batches, and a trim of the C heap every 5 s; with 900 wide tables and 40 callers | 1,067 |

What was left is real: about 50 MiB of mapped files, 100 of classes, code, stacks and the collector's tables, up to 45 of socket buffers, and RocksDB's copies
of a 16 MiB write. With a share of 272 MiB for all that, and 9,700 TLS connections beside the crowd, the lock manager reached exactly 1,024 MiB, and 301 MiB of its heap
was live. So the share is 288 MiB. That share is measured and not counted, which is the weak point of the bound.

Netty's adaptive allocator takes this heap for a small machine, and then gets a new buffer for every read. With that turned off it kept too much: the
crowd took two followers of `1g` to 991 and 996 MiB, and the lock manager to 1,038. The older pooled allocator with four small arenas left the followers at about 960,
and the lock manager at 1,025 and 1,032. So a node of `1g` now sets aside as much for the table store as one of `2g`.
Its effect on speed was not measured.

G1 was tried once beside the parallel collector, on the same crowd. The lock manager spent 19 s of the run in pauses against 21 s, and G1's own tables took
49 MiB against 19. The parallel collector stays.

### The share was too small

In 0.4.0 the crowd took a node of `1g` past its setting in a build on 32 cores. It had passed on eight, where a node has fewer threads. With the JVM told of 32 cores it reached 1,040 MiB.

| part of the process's share | MiB, from the JVM's own tracking and `smaps` |
| --- | --- |
| Mapped files, classes, code, stacks and the collector's tables | About 160 |
| The compilers' working memory | 80 to 111 at its peak, on every node. Nobody had counted it |
| Socket buffers | 89 on the lock manager. With [one shelf for all threads](socket-buffers.md) and smaller caches, 46, and 83 at the peak |
| Spare huge pages | About 10 |

The smaller buffers alone left the node at 1,022 MiB. A limit on each compilation was not tried, because it leaves the largest and hottest methods slow. So the share is now 368 MiB, and memory tables lose 76.

That misses the aim of 1,250 MiB of tables in `2g`, so I tried to win the 76 back. They need a share of about 300. These are the shares that 24 runs of the crowd really took, on four seeds, half at `1g` and half at `2g`:

| compiler threads | median, MiB | most, MiB |
| --- | --- | --- |
| Seven, as shipped | 271 | 321 |
| Four | 258 | 330 |

Fewer compilers help the median and not the worst run. Less room for the holes between rows would give only 10 MiB, since compaction cannot keep them under a 32nd. A node that passes its limit can be killed, so the share stays.

On 082acf45, whose drill is larger, 18 more runs of 40 s took up to 348 MiB of the share. The fullest node was usually an heir, so only 20 MiB were left to spare.

### Two large disk commits at once

`HeavyCrowdTest` ran a node out of heap in a build on 32 cores. Its largest disk commit is 29 MiB: it deletes 15 rows of a megabyte, and both its writes and its result hold the old rows.
Three heap dumps showed two such commits at once, in about 190 MiB of copies. The line for the disk log was meant to pass them one at a time. But a publish freed its room just before the outbox was counted,
the count left out results, and it ended before the table store had taken the commit.

Each row is runs of 20 s on machines of eight cores, with the JVM told of 32.

| change | nodes that ran out of heap |
| --- | --- |
| None | 4 of 9 |
| The line stays shut until the table store has the last large commit | 3 of 12 |
| Also: the lock manager drops its own copy once the entry is made, the encoders copy once and not twice, and workers let go of their last large row | 0 of 13 |
| The same, with a heap of 300 MiB; of 270 | 0 of 3; 0 of 2 |

The guess was that the first change would be enough. One commit alone still needed most of the heap while it was being copied. The last three changes were not measured apart.
The test now gives its node 32 MiB less heap than a real one has.

### A leak that was none

On two cores the crowd's nodes still held 10 MiB two minutes after it had gone. A heap dump showed three half-read frames, so I looked for a session that was never closed. A thread dump of the test showed the truth:
callers that were filling the tables had not stopped, because the test waited only half a second for each. It now closes their clients, and waits until they have gone.

## Lending

With 1,251 MiB for tables, fixed shares would have left the window, the history and the cache 69 MiB together, for ever. They now borrow
whatever the tables have not reserved. The rings give chunks back at once. The cache gives memory back only as it is compacted, so the rings make up for it meanwhile.
The price is paid with full tables, where all three are smaller than in 0.2.0. Compaction also works harder near the limit, since it used to tolerate a quarter of waste.

A seat that is too small could refuse to start, limit the others, or pass its setting. It limits the others if it can hold the tables, and otherwise stays out,
so that one mistyped setting cannot stop all growth of a cluster that is already larger.

## Schemas

Each change sent the whole schema to both logs, the store and every connection, and each receiver built a copy of it.

| Option | Result |
| --- | --- |
| A session keeps the last schema that it sent, and gets the difference | Not built. A connection that does not read would keep every dropped table alive |
| **A session keeps a revision; the node keeps the last 256 edits and one encoded schema** | Chosen. Frames are shared, and fed to a socket 8 KiB at a time |
| Send only the tables that a reply names | Not built. The client decides from its schema whether a call commits only on disk |

An edit holds whole tables, so a later change to a table's encoding needs no new kind of edit. `Table.read` returns the equal table that the process already has. Its first
form built the table and then looked it up, and that was about a fifth of the lock manager's garbage under the crowd. It now compares bytes first.

## Half an hour of the crowd

Three nodes of `2g` with their data on a tmpfs, tables within 100 MB of full, 900 wide tables, 2,000 idle TLS connections, 30 callers, seed 2, and 5 s for a silent leader.
The build was that of 2f051a72 but for its last rebase, so the process's share was still 272 MiB and Netty was in its low-memory mode. Other work kept the
32 cores at a load of 40 to 150.

| | |
| --- | --- |
| Nodes that exited | None |
| Most resident, of 2,048 MiB | 2,042, 2,016 and 1,998 |
| Most live heap, of 344 MiB | 268 |
| The bystander | 22,244 calls, all answered rightly. Memory writes took 11 ms at the median, and the worst disk write 8.9 s |
| Changes of lock manager | **Three, so the test failed.** None in the first 18 minutes; then two hand-overs for lack of processor time and one for a stalled disk, as the load passed 100 |
| The crowd's large writes | Between two fifths and nine tenths of each kind ran out of their 10 s |

Two minutes with the final shares and allocator, on a real disk, reached 2,011 MiB and had two such hand-overs at the same load. The run has yet to be made on a quiet machine.

## What is left

- A large disk write still exists as arguments, private rows, a command, an entry and a publish. Under a crowd of them the lock manager spends much of its time in full
  collections of 60 to 300 ms.
- On one disk shared by three nodes and other work, the crowd's writes made flushes take over a second, and the lead was handed over three times in 90 s. The same happened
  once or twice a run on a tmpfs, with the machine's load above its number of cores and before the leaks above were closed.

## Making the counts fit

`FullHouseTest` fills every count of one node at once, and then lets the crowd in. Its first run measured the live heap after each kind.

| at its limit | MiB | now |
| --- | --- | --- |
| 10,000 connections with TLS | 62 | As before |
| 10,000 HTTP connections, from 3,000 measured | 80 | They share the 10,000, and keep at least 1,000 |
| 100,000 clients | 69 | 30,000 clients |
| 100,000 leases; 32,000 watches | 15; 12 | As before |
| 500,000 results of disk commits, by arithmetic | Up to 550, since results under 1 KiB were not counted | Counted, up to 24 |

With 900 wide tables the live heap is now 191 MiB before any pool is used. The pools add 112 and a large run about 48, which is all of the 352, with nothing to spare.
A larger heap would have come out of the memory tables, and a rolling upgrade with full tables would then have refused writes.

## The rules as built in 0.4.0

### Memory

The setting `memory` covers the whole process. It is divided like this:

| part | share | of `2g`, MiB | of `1g`, MiB |
| --- | --- | --- | --- |
| Java heap, for calls in flight | fixed | 352 | 352 |
| Code, compilers, stacks, socket buffers and copies of large writes | fixed | 368 | 368 |
| RocksDB, for the disk log | fixed | 24 | 24 |
| RocksDB, for disk tables | 1/32, and at least 64 MiB | 64 | 64 |
| Shared memory | the rest | 1,240 | 216 |
| The part of the shared memory that memory tables may use | about 95% | 1,175 | 192 |

Three other parts borrow the shared memory that the tables are not using, and give it back as the tables grow:

| borrower | share | of `2g` with 500 MiB of tables | with full tables |
| --- | --- | --- | --- |
| The window of recent entries of the memory log | 2/5 | 296 | up to 26 |
| History for watches | 1/5 | 148 | up to 13 |
| The cache of disk rows, and those written in the last half second | 2/5 | 296 | up to 26 |

The window decides how far a watch or a slow node can fall behind. Beyond it, the watch gets a gap and the node needs a whole copy. At 60,000 transactions of 210 bytes a second,
the window lasts about 24 s with 500 MiB of tables, and about 2 s with full tables. So leave a few hundred MiB of the tables' room free.

When the memory tables are full, writes that would grow them are refused, and deletes still work.

Expect a node to use nearly all of its setting. It touches its whole heap at the start, and under steady writes the window fills even if the tables are small.
Leave the machine more than that for the kernel's socket buffers, and for the page cache, which serves most reads of large disk tables.

If the seats have different settings, the smallest one limits the tables, and `twinlog status` lists the limits. A node that starts with too little memory for the existing tables takes no part, and says so.
So does a read replica once the tables outgrow it. Restart either with a larger setting.

### Open files

A node divides up its limit of open files, so that callers cannot take the files that it needs for its stores and for the other nodes.

| `ulimit -n` | clients | HTTP connections | connections that have not yet identified themselves |
| --- | --- | --- | --- |
| under 640 | The node does not start | | |
| 1,024 | 228 | 76 | 19 |
| 20,000 | `max-clients`, up to 10,536 | 3,512 | 878 |
| 65,536 | `max-clients`, up to 37,860 | 10,000, shared with clients | 2,048 |

A client over the limit is refused with `overloaded`. Near the HTTP limit, each new connection displaces an idle one, starting with those that have never sent a request. If none is idle, the new one is closed.
A node also reserves a sixth as many files as for clients, to pass HTTP requests on to other nodes.

### Limits of the seat port

| case | what the node does |
| --- | --- |
| A new connection does not identify itself | Closes it after 10 s. If there are too many of them, it closes the oldest sooner. |
| A request has begun to arrive but does not end | Closes the connection if less than 1 MiB of it arrives in 30 s, or in 2 s while others wait for memory. |
| A client has no room in the budget | Reads no more from it until it has room. Calls whose time runs out meanwhile are dropped without running. |
| A client closes its socket, or only its sending half | Closes the connection too, and drops the requests that it had no room for. It reads at most 1 MiB of those. |
| A client leaves 2 MiB of replies unread | Takes no more calls from it. If memory is short, it closes the connection within half a second. |
| Clients that cannot reach the lock manager go through this node | Carries at most 128 at a time, and counts each as two client connections. |
| Another node acknowledges nothing for 1 to 1.5 s | Connects to it again. |
