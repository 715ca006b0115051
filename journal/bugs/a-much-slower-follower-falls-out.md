# Under overload, a much slower follower falls out

**Open.**

**Found by** a review of [an earlier fix](f7-overload-pushes-followers-out.md).

**How it shows.** Callers offer more than the cluster can do, and four of nine seats have half of the others' speed. Those fall behind, and no node is spare. It showed in each of twelve seeds.

It also showed [on real machines with 100 million devices](../where-the-time-goes.md#a-slow-follower-falls-out), three times. Once it left a bare majority while a zone was away.

**Cause.** `FollowerThrottle` pauses the log for at most a third of the time, so that a sick follower cannot set the cluster's pace.

**Tried.** Holding the log to the slowest follower [gave a p99 of 12 s](../one-controller.md#the-problem). Rotating while a follower is behind did not keep it either.

**Test.** `FlowTest.soItDoesIfSomeFollowersHaveHalfOfTheOthersSpeed`, which is expected to fail.
