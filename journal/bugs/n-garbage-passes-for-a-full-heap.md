# With -XX:+DisableExplicitGC, garbage passed for a full heap

- **Found by:** an independent test of the core, by reading.
- **How it showed:** In a JVM with that flag, as an application that embeds a node may have, `JavaHeap` called a heap nearly full that had 100 MiB of room. Large calls are then refused.
- **Cause:** [The guard](n-one-call-takes-a-majority.md) judges by what `System.gc()` leaves, and that flag makes it do nothing.
- **Fix:** Under that flag it asks for the collection by the JVM's diagnostic command.
- **Test:** `TwinlogServerTest.aHeapIsFoundNearlyFullBeforeItRunsOutAndNotForItsGarbage`, in a JVM with the flag.
- **Cost:** Such an application gets a full collection when under 24 MiB of its heap are free.
