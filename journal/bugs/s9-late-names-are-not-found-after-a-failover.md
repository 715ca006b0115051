# A late answer's rows could not be read after a failover, though nodes knew their names

- **Found by** an independent test of the clients.
- **How it showed.** Columns of three tables kept trading names. The lock manager was paused for 2 s, and the next was killed. In each of five runs, 2 to 8 committed calls threw `IllegalStateException` when their rows were read. No value was wrong.
- **Cause.** The client asked one node for the former names, stayed with it even if it was frozen, and gave up after a second. With `retryRefusals(false)` it asked only once. The simulator shows each of these; which one the processes met was not traced.
- **Fix.** The question goes round the nodes like a stale read, until the call's deadline. The second counts only from when the lock manager has said that it does not know. No outcome is confirmed meanwhile.
- **Test.** `ChangeTableTest`: `itHasThemThoughTheNodeThatItReadsFromIsFrozen` and `andThoughNoNodeAnswersForAWhile`.
- **Cost.** If the cluster goes out of reach just after such an answer, the caller gets it when a node is back, or at its deadline. If no node remembers, confirmations are held for two seconds and not one.
- **Left open.** [No node gives the names](s9-late-names-that-no-node-gives.md).
