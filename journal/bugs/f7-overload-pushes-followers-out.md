# Under overload, followers fell behind and many calls were refused

- **Found by** an independent test of load. No answer was wrong.
- **How it showed.** Flat out, some of nine equal followers fell out of the memory log's window and copied the tables again, so no node was spare.
  With 100,000 threads that had 300 ms each and called again at once, under half of the calm rate was answered in time.
- **Cause.** The quickest majority sets the pace, and flat out it has no slack in which the others could catch up. The storm of threads probably [uses up the client's own processors](../waiting-in-the-client.md#storms-of-transactions).
- **Fix.** While calls queue anyway, the log [pauses for a follower that is behind](../fair-shares.md#followers), for at most a third of the time.
  [One cause of unknown outcomes](f7-a-lucky-turn-opens-the-window.md) is fixed too. The [storm of threads](f7-a-storm-of-transactions-ends-late.md) is not.
- **Cost.** Flat out, a slow follower takes up to a third off the rate. One that has under two thirds of the majority's speed still falls out.
- **Test.** `FlowTest.overloadLeavesANodeToSpare`.
