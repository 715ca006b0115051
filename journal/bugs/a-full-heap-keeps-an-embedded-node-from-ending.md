# After a full heap, an embedded node never ended (open)

- **Found by** `TwinlogServerTest.aNodeThatAFullHeapHaltsAlwaysEndsAndStartsAgain`, once, on a very busy machine.
- **How it showed.** The application filled its heap of 96 MiB and emptied it again. The node halted, but `ended()` had not completed 40 s later.
- **Cause.** `Sockets.stop` was still waiting for the threads of `TcpPeerNetwork`, though none of them was alive. One had died of an `OutOfMemoryError`. That probably came in Netty's own clean-up, which `SocketThreads` does not guard, so its loop was never marked as terminated.
- **Fix.** None. `Sockets.stop` could wait for the threads themselves, in place of Netty's mark.
- **Test.** No test shows it every time.
