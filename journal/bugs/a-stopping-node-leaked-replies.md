# A node that stopped could leak the buffers of replies

- **How it showed.** Netty once logged a leaked buffer from `ClientChannel.write` during the server's tests. That log is lost, so the cause below was found by reading, and may not be the only one.
- **Cause.** A thread that steals a worker's batch leaves the replies for the sockets' own thread. If that thread had ended meanwhile, nothing sent or released them.
- **Harm.** At most a few batches of replies for each stop, and only in a process that outlives its node, as an embedded one's does.
- **Fix.** `WorkerSlot` releases them once all threads have ended.
- **Test.** `WorkerSlotTest.theRepliesOfABatchThatWasStolenAsTheNodeStoppedAreReleased`.

## A new connection

With `-Dio.netty.leakDetection.level=paranoid`, one run of the server's 587 tests then logged no leak of a reply, but two others.

- A client's first bytes, which `ClientChannel` keeps while the socket moves to its worker. They stayed there if the node stopped before the move ended, and the socket stayed open. They are now copied to the heap, and `WorkerSlot` closes the sockets that it still expects. The test is `aNewSocketThatWasOnItsWayAsTheNodeStoppedIsClosedAndKeepsNoBuffer`.
- A buffer that `SecuredPortTest` leaves in a channel of its own, which is no fault of the product.
