# An error in a callback halted an embedded node

**Found by** an independent test of the clients.

**How it showed.** Once a node had run its warm-up drill, an exception in a callback of any ordinary client of that process halted it.

**Cause.** The drill was the first to need the threads that all clients share, so they joined the node's thread group, which takes every uncaught error for the node's own.

**Fix.** Those threads are made in the outermost group, and inherit no thread-local values.

**Test.** `CallersMistakesTest.theThreadsThatClientsShareBelongToNoCallersGroup`.

**Cost.** Nothing.
