# A node stopped itself during a failover

- **How it showed.** Once, in `ClientFaultsTest`, on abd8c4aa. A node had been killed, and had just rejoined, when the lock manager was frozen. The rejoined node then exited with an exception from
  below `Cluster.poll`. Every answer, change and lease of that test was right.
- **Cause.** Unknown. The launcher quoted only the last lines of the node's log, so the exception itself was lost.
- **Tried.** About 300 freezes, and about 100 alternating kills and freezes, under that test's load on real processes. None repeated it.
- **Test.** None shows it at will.
