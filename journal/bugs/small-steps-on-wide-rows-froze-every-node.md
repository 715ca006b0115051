# Small steps on wide, indexed rows froze every node

**Partly fixed.**

**Who found it.** An independent test of the limits. A review of the other steps found the other cases.

**How it showed.** One request of 9,990 adds to a row of 256 columns, with 16 indexes of 16 late columns, silenced three nodes for 9 to 20 s. It was sent again to each new lock manager, and deposed that too.

**Cause and fix.** Each case did work in proportion to something that nothing counted.

| case | cause | fix |
| --- | --- | --- |
| Wide indexes | Every write built the old and new entry of every index, and walked the row anew for each column. A memory table did that again, on every node | `RowColumns` finds each column once, and encodes a long one once. An index whose columns did not change builds nothing. What is left counts as the call's work |
| Keys, entries and defaults full of NULs | Each NUL cost a search and a copy. 9,990 scans with such bounds took 1.6 to 6.7 s | `Keys` escapes them, and finds a column's end, by words. Keys that a run builds count as its work |
| A scan of an unordered table under locks | Each scan wrote the transaction's private rows into the table, with their entries, and then undid that. The old rows were not counted | The private rows are merged in by hash, and the table is left alone |
| Repeated reads of a keyed request's record | Redaction parsed up to 20,000 steps, and went through the table's columns for each. 9,000 reads silenced a node for 6 s and made 19 lock managers | Each table is gone through once, and each step and row counts as 32 working bytes |
| Building an index of long defaults | A page counted only its stored rows, but each of its 256 rows had 16 entries of 8 KB made again. Nodes were silent for up to 1.5 s | A page counts the indexed defaults too |

**Cost.** Two kinds of request that 0.8.0 ran can get `too_large`: one that redacts over two million steps and rows of kept results, or a sixth as many pages, and one whose scans of an unordered table pass over 32 MiB of rows that it has itself replaced or deleted. An ordered table always counted those. `UpkeepBenchmark --index` took 876 to 1,021 ns a write, against 854 to 1,021 before, in three pairs of runs side by side.

**Test.** `WideRowsTest`, `RowColumnsTest` and `KeysTest`.

## The failovers

A request at the limits still ran in one piece, and could outlast the lock manager's allowed silence. These were measured over HTTP on three nodes that shared eight cores with other work, at a load of 60 to 105 on 32 cores:

| request | seconds |
| --- | --- |
| The 9,990 adds, as the first large request of new nodes | 1.1 to 3.0, with 1 to 3 new lock managers. With 16 narrow indexes it took 1.2, and cost one too |
| The same again | 0.3 to 0.9; 0.2 to 0.3 with narrow indexes |
| The same, changing one of the 16 indexes | 0.3 to 0.9 |
| 9,990 scans with three bounds of 8 KB | 0.6 to 2.0, once with two new lock managers |
| 100,000 rows of 255 columns, one of them dropped | 0.3 to 0.7 |
| Reads of kept results until they are refused | 0.4 to 2.3, with two new lock managers at the first |

A profile of them all showed no method above a tenth of the time. An election gains nothing there, since the successor gets the same request.

**Fix.** From feature level 8, another thread looks at the loop once in each heartbeat. If that is in the middle of a pass, and has had an eighth of a core, the thread sends `Computing` (`Pulse`, `LongPasses`). The time of workers that the loop waits for counts as its own.
From the lock manager, that puts off the followers' election. From a follower, it keeps the lock manager from giving up its majority. It confirms no read and commits nothing.

| option | why not |
| --- | --- |
| A run that yields | It holds latches and has written to the tables, so the loop could not use them meanwhile |
| Lower limits | A weaker promise |
| Taking any sign of the process for one of its loop | A loop that hangs on a disk, or is starved, would keep the lead |

The three requests of the first case were run on three nodes whose compiler was told to skip the running code, so that each took 0.9 to 1.5 s. Side by side, the build before had three new lock managers and no commit for 3.5 s. This one had none, and no commit for 1.3 s.

**Cost.** A lock manager whose loop computes for ever is replaced after 5.2 s, and not 0.4. Each node has one more wake-up in 100 ms.

**Tests.** `LongPassesTest`, and `TcpPeerNetworkTest.aLoopIsSpokenForWhileItComputesOrWaitsForAWorkerThatDoes` and `oneThatIsBlockedIsNot`.

## What is left

Other calls wait for such a request. One that takes over 4.8 s, or stops the whole process for a collection, still costs a failover.
`LongPassesTest.aSmallCallDoesNotWaitForALargeRequest` is expected to fail.
