# Heap budgets that did not add up

> **Overturned.** This is the design of 0.2.0. [A counted budget](counted-budget.md) has replaced it.

Every part of a node bounded its own use of the heap, and each bound had a test. Nobody had added them: requests being read
160 MiB, HTTP 176, waiters 96, locks 96, entries on their way 96, unconfirmed results 128, prepared programs 48, and more,
against a heap of 512. A node exits when its heap runs out, and its clients then send the same requests to the next one.

## What ended a node

The load is `HeavyCrowd` in the tests of `cli`: Java and HTTP clients that each repeat one of 13 kinds of legal request, such as
writes and reads of 7 to 15 MB, interactive transactions that hold 7 MB or 3,000 locks, 3 MB prepared programs, and slow watches.
A bystander writes one small row at a time. Three nodes and all clients shared eight busy cores, for 8 to 20 s, one run for each
row, so the times are rough. *Live* is the most that a full collection left on the lock manager.

| Clients | Before (8573821) | Live, MB | Bystander p50 / worst, ms | After (1e421f6) | Live, MB | Bystander p50 / worst, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 3 of each kind | **Two of three nodes ended** | 316 | failed | All up | 295 | 158 / 381 |
| 12 of each kind | not run | | | All up | 364 | 130 / 515 |
| The same, a follower paused | not run | | | All up | 341 | 112 / 527 |
| 16 of 15 MB disk writes | **The lock manager ended in 4 s** | 326 | 462 / 1,263 | All up | 273 | 86 / 235 |
| 16 of 15 MB memory writes | All up | 281 | 1,177 / 4,016 | All up | 278 | 238 / 382 |
| 100 with three 15 MB reads in flight | All up | 130 | 56 / 2,187 | All up | 123 | 50 / 587 |
| 60 HTTP | All up | 244 | 169 / 436 | All up | 236 | 133 / 316 |
| 260 of 1 MB mixed commits, 7 MB swaps and 15 MB reads | not run | | | All up | 256 | 197 / 4,121 |

Two surprises. Nodes ran out with only some 330 MB live, because the collector had grown the survivor spaces to 85 MB each, and a
full collection leaves them empty. And the budgets understate: just four writers of 15 MB kept 286 MB alive, since a write exists
at once as a frame, arguments, a growing buffer, an entry and its undo.

## Options

| Option | Result |
| --- | --- |
| Cap the survivor spaces (`MinSurvivorRatio=8`), and nothing else | 448 MB usable. With 6 clients of each kind the lock manager still ended, in 7 s. Kept, as margin. |
| Smaller budgets that add up | Not built. Each must hold one 16 MiB request with its copies, and ten of those are more than the heap. |
| One counted budget for all parts | Not built. It is only as right as every part's guess at its copies, which is what had failed. |
| **Measure the live heap, and refuse the largest work first** | Chosen; the table above. |
| Also leave large frames in their sockets while the heap is full (9af607a) | No gain: 290, 281 and 263 MB live against 295, 273 and 278, and as long in collections. Its run with 12 of each kind had a failover. Removed. |

The engine asks a `HeapGauge`, so the simulator stays deterministic and `FullHeapTest` can set the answer. It asks only where it could
already refuse, which is after a resent call has been looked up and before the commit point. `LiveHeap` counts the old
generation, garbage included, so before it says no it asks for a full collection, for at most a sixth of the time. A small call
only tests a weak reference that each collection clears. `bench measure peak --nodes 3 --seconds 7 --devices 300000`
gave 789,000 and 826,000 a second before, and 784,000 and 845,000 after.

The node's own read of the credentials is exempt, or a crowd could delay a revocation.

## The bystander

It was slow for another reason: once a pass's long runs had used their turn, its call joined a round of all connections, and a
round of 15 MB runs takes seconds. `ExpressLane` lets it go first if its connection has made no long run for 10 s. A new
connection counts as modest, so a crowd that connects at once still gets one long run each ahead of it.

## What is left

- This is feedback, not a proof. The gauge lags by one collection, and requests being read and HTTP bodies are counted by it
  but bounded only by their own budgets. The worst seen was 364 of 448 MB.
- Under such crowds the lock manager spends half to four fifths of its time in full collections, of up to about 110 ms, and many large
  calls reach their deadlines. Fewer copies of a large write would help most.
- A follower cannot refuse entries. It relies on the lock manager's budgets, and on refusing its own reads. The most seen on one was 261 MB.
