# Watches that moved never caught up, and idle ones were costly

**How it showed.** After a follower died under load, its watches fell further behind for as long as the load lasted. 10,000 idle watches took two cores of their client, and watches of a whole table slowed the wave.

**Cause.** Reading the history, encoding a change and reporting progress were each done once for every watch. A dead node's watches all moved to the same node.

**Fix.** Watches share that work, and keep off the lock manager. [Ten thousand watches](../many-watches.md) has the design, the figures and what failed.

**Test.** `ManyWatchesTest`, which counts records, replies and events. Its tests of the scans, the batches, the listeners' turns and the move were each seen to fail with that part taken out.

**Cost.** Watches that share a prefix can wait 40 ms. An idle watch among hundreds hears of progress only about every three seconds.
