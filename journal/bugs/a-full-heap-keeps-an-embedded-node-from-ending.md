# After a full heap, an embedded node never ended

- **Found by** `TwinlogServerTest.aNodeThatAFullHeapHaltsAlwaysEndsAndStartsAgain`, once, on a very busy machine.
- **How it showed.** The application filled its heap of 96 MiB and emptied it again. The node halted, but `ended()` had not completed 40 s later.
- **Cause.** `Sockets.stop` was still waiting for the threads of `TcpPeerNetwork`, though none of them was alive. One had died of an `OutOfMemoryError`. That probably came in Netty's own clean-up, which `SocketThreads` does not guard, so its loop was never marked as terminated.
  Netty clears the thread's locals, which takes memory, just before it sets that mark.
- **Fix.** A loop whose thread has ended counts as terminated.
- **Cost.** None.
- **Test.** `SocketsTest.aStopEndsThoughTheHeapWasFullDuringNettysCleanUp` plants the error at that step. Without the fix its stop never ended.
