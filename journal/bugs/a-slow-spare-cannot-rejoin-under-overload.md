# Under overload, a slow node cannot rejoin

**Open.**

**Found by** a review of [the fix for followers that fall out](a-much-slower-follower-falls-out.md).

**How it shows.** Callers offer more than the cluster can do, and a node that is slower than the majority restarts. Its copy does not end until the load falls, even if no other node is spare.

**Cause.** A copy brings the log's entries first, and rows only with the room that is left. `FollowerThrottle` does not wait for a node that copies.

**Considered.** The joiner's lag in time is no signal, since a sound copy on a narrow link lags by seconds too. Holding the log until the lag stops growing would leave no room for rows.
It needs the joiner to say that it gets none, and a rule for giving up on one that never will.

**Test.** `FlowTest.aSlowLastSpareRejoinsUnderOverload`, which is expected to fail.
