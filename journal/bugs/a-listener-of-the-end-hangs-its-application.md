# A listener of an embedded node's end hung its application

- **Found by** an independent test of embedding.
- **How it showed.** A listener of `ended()` that called `close()` never returned. Nor did one that called `System.exit` while a shutdown hook closed the node.
- **Cause.** `close()` waited for a stage that depended on the same future as the listener, and ran after it.
- **Fix.** It waits for a future of its own, which completes first.
- **Cost.** `close()` may return a moment before the listeners have run.
- **Test.** `TwinlogServerTest.aListenerOfItsEndMayCloseIt`
