# Failed relays feed the leader's patience

**Fixed.**

**Found by** a change that made answers a byte longer. `FlowTest.commitsGoOnDirectlyWhenEveryRelayFailsJustAfterAPause` had passed by its seed, and failed in 4 of 12 others.

**How it showed.** Every link between followers is cut just after a pause. Commits then fell by a third, and took up to half a second each, for over two seconds.

**Cause.** The leader waits for a relay three times as long as a commit usually takes. A commit that waited for a failed relay raised that measure, so the wait grew from 57 ms to its limit of 400 ms.
Nine nodes have 56 pairs of relay and follower, and each round of waits finds only a few.

**Fix.** The wait does not grow while a relay has failed within twice the wait that the commits ask for.

**Cost.** On links that slow down just as a relay fails, the leader sends some entries again that would have arrived. The tests of narrow links in `FlowTest` pass unchanged.

**Test.** The same test, now with 13 seeds.
