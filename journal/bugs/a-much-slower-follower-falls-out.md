# Under overload, a much slower follower fell out

- **Found by** a review of [an earlier fix](f7-overload-pushes-followers-out.md).
- **How it showed.** Callers offered more than the cluster could do, and four of nine seats had half of the others' speed. Those fell behind, and no node was spare, in each of twelve seeds.
  It also showed [on real machines with 100 million devices](../where-the-time-goes.md#a-slow-follower-falls-out), three times. Once it left a bare majority for 490 s while a zone was away.
- **Cause.** `FollowerThrottle` treated all followers alike. It paused the log for at most a third of the time, and not at all for one that was over 1.6 s behind.
- **Fix.** The quickest follower that the majority does not need is the *last spare*. Once it is 300 ms behind, the pauses grow with its lag, up to four times the run between them, however far behind it is.
  It is given up only if it has under a quarter of the log's unpaused speed, measured in entries over 1.6 s. As before, nothing pauses unless calls queue.
- **Tried.** Holding the log to the slowest follower [gave a p99 of 12 s](../one-controller.md#the-problem). Rotating while a follower was behind kept none, and that rule is gone.
  Pauses of at most 100 ms, and then 200, did not keep a follower with a third of the speed, because each run lets in a whole window.
- **Cost.** An overloaded cluster now goes at its last spare's pace, and a call may wait 400 ms for one pause. A load above a fifth of the peak, which that follower cannot carry, stays queued once it has begun to.
  That is the choice of a node to spare over the rate. [At full size](../failures-at-full-size.md#the-last-spare-follower) it made a lost zone take 225 s and not 136, beside a follower at half speed.
- **Later.** A last spare that is [still copying](a-slow-spare-cannot-rejoin-under-overload.md) is waited for too.
- **Test.** `FlowTest.soItDoesIfSomeFollowersHaveHalfOfTheOthersSpeed`, `theLastSpareStaysInTheLogWhileAZoneIsAway` and `aLastSpareThatCannotKeepUpAnywayCostsAnOverloadNothing`; `FollowerThrottleTest`.
