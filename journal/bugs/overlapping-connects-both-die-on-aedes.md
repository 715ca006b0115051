# In an Aedes cluster, overlapping connects both died

**Found by** an independent test of the brokers.

**How it showed.** About 2% of the IDs that connected to two brokers at once lost both connections.

**Cause.** Twinlog closed the earlier, and Aedes closed the later on the other broker's notice.

**Fix.** Brokers with the adapter announce themselves on `$SYS/ID/twinlog`, and ignore each other's notices. Those of other brokers still count.

**Cost.** Three more listeners on the broker's emitter.

**Test.** "late word of the loser…" in `adapters/test/aedes-cluster.test.js`.
