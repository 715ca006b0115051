# Under overload, followers fall behind and many calls are refused (open)

- **Found by** an independent test of load. No answer was wrong.
- **How it showed.** Flat out, some of nine equal followers fell out of the memory log's window and copied the tables again, so no node was spare.
  With 100,000 threads that had 300 ms each and called again at once, under half of the calm rate was answered in time.
- **Cause.** The quickest majority sets the pace, and flat out it has no slack in which the others could catch up. The storm of threads probably [uses up the client's own processors](../waiting-in-the-client.md#storms-of-transactions).
- **Fix.** None was tried. Waiting for the others would let a slow follower slow every caller, which [was built once and taken out](../one-controller.md#the-problem).
  [One cause of unknown outcomes](f7-a-lucky-turn-opens-the-window.md) under overload is fixed.
- **Test.** `FlowTest.overloadLeavesANodeToSpare`, which is expected to fail. It shows the followers. The storm has no test, since the simulator's clients take no processor time.
