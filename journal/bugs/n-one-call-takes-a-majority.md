# One call could take a majority with heap that nothing counted

- **Found by:** a review of the bugs `n1` to `n7`, each of which ended two of three nodes.
- **How it showed:** A call used heap that no budget knew of, and its node exited. The client sent it to the next lock manager, which exited too, and the memory tables were lost.
- **Cause:** Every bound on the heap was counted by hand, and nothing stood behind the counts.
- **Fix:** Three guards that need no list.
  - `HeapMeter` reads the thread's allocated bytes once in 16 steps or rows. A run that has allocated 16 times its allowance must take its turn among the large ones, so only one at a time can grow. A plan weighs at least a sixteenth of what its compilation allocated. Allocation varies with the compiler, so it refuses nothing by itself.
  - `JavaHeap` asks for a collection when under 24 MiB are free, and calls the heap nearly full if that leaves under 48. The collector's own moments would not do: with 80 MiB of eden, the live heap can go from safe to fatal between two of them. The node then drops its plans, stops runs that have allocated over 1 MiB, and refuses large requests and further waiting calls.
  - `Probation` lasts from a lock manager's death until a node is spare. A resent call that passes 4 MiB, or allocates 64, is undone and waits. It has been looked up by then, so its `timed_out` is true.
- **Test:** `HeapGuardsTest`, with a scripted gauge. It also runs seeded random programs twice, and checks that no amount of allocation changes an outcome. `TwinlogServerTest.aHeapIsFoundNearlyFullBeforeItRunsOutAndNotForItsGarbage` fills a real heap. `ChargesTest` compares what random programs keep with what they are charged, and takes `-Dseeds`.
- **Cost:** One reading of the gauge for each batch, and for each 16 steps or rows. It was not timed by itself. A write of over 4 MiB that is in flight when the lock manager of three nodes dies times out, unless that node is back before its deadline.
  It has then not been applied, and a new call with the same content runs at once, even with a seat away for good. With one or two seats nothing waits (`aHeavyCallDoesNotWaitWhereNoNodeCanEverBeSpare`).
- **Not solved, or tried in vain:**
  - The first form also held calls back after a planned stop, since the old node is gone before a spare one can be seen. A lead that was handed over now begins no probation.
  - [Reads and interactive transactions](a-lost-read-runs-unguarded.md) got the third guard later. Holding back every large call would stop exports and listings whenever a node is down.
  - One allocation of more than is free, between two readings, [still ended a node](one-allocation-ends-a-full-node.md).
