# Links with round trips of a second kept no lock manager

**Found by** `twinlog faults all-narrow --tls --nodes 5 --rate 500`, with seed 245563618699089.

**How it showed.** The scenario narrows every link to 1 Mbit/s, with a queue of about a second. Commits took over 400 ms, and the lead moved again and again. No answer was wrong.

**Cause.** Leaders and candidates waited for answers only about as long as `--silence-ms`, whatever round trips they had seen. A node also gave up a new connection after 500 ms.

**Fix.** Nodes without a leader probe each other, and [every wait for answers allows for the round trip](../link-health.md#timeouts) to a majority. That includes each follower's turn to stand, since a head start of 10 ms means nothing on such links.
One attempt to connect in four waits 1.5 s, and a connection's waits grow by what its handshake took.

**Tried before.** [Slower beacons](beacons-fill-narrow-links.md) alone gave a lock manager that did not last. Two attempts took the round trip from beacons, and lengthened the waits only while a majority was slow.
One passed in 37 seeds of 40, but replaced a silent leader up to 6.4 s later afterwards. The other failed at round trips of 1 s.

**What is left.** That fixes links that are merely long. The scenario itself [still fails](overfull-links-keep-no-lock-manager.md), since its links also drop packets.

**Cost.** Links that become that slow all at once still cause an election, since the gap looks like a frozen leader.

**Test.** `NarrowLinksTest.aMajorityCommitsThoughItsRoundTripsTakeASecond`, `TimeoutsTest` and `TcpPeerNetworkTest.aPeerWhoseAnswersTakeOverASecondIsReached`.
