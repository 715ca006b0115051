# Under overload, a slow node could not rejoin

- **Found by** a review of [the fix for followers that fall out](a-much-slower-follower-falls-out.md).
- **How it showed.** Callers offered more than the cluster could do, and a node that was slower than the majority restarted. Its copy did not end until the load fell, even if no other node was spare.
- **Causes.** A copy brings the log's entries first, and rows only with the room that is left, and `FollowerThrottle` did not wait for a node that copies.
  A trace showed a second. Each source began with 4 MB at once, also one that the joiner had already left. On a narrow link the next reply then took over 1.6 s, so the joiner asked again, and got the same 4 MB again.
- **Fix.** If no other follower is spare and calls queue, a copy that is 400 ms behind gets the longest pauses, until 3.2 s after it has caught up (`StarvedCopy`). One that loses ground even so is left to itself for 30 s.
  A source begins with two replies, and sends one more ahead for each that is taken. A part carries at most a quarter of the entries that it did.
- **Tried.** Pauses that grow with the lag only hold the lag still, which leaves no room for rows. The usual test of a follower's speed, over 1.6 s, is too short for a copy that moves in steps of seconds. A joiner also seemed silent for half of the time, because its link was full.
  Holding the log until the copy ends was built, and dropped: one backlog would have cut a cluster to a fifth of its peak for the minutes of a large copy.
- **Cost.** While it is held, an overloaded cluster runs at about a fifth of its peak. In the test it made 2,820 commits in 10 s, of the 8,000 that its majority could take.
- **Test.** `FlowTest.aSlowLastSpareRejoinsUnderOverload` and `aCopyThatCannotKeepUpAnywayIsSoonLeftToItself`; `FollowerThrottleTest`. It has not been run on real processes.
