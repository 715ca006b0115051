# A client that fails after taking its ID has displaced the owner

**Open.** Found by a review.

**How it shows.** A connection is closed for a CONNECT that then gets no session. That takes a device that gives up while its admission is on its way to the cluster, a failed write of its session's record, or an Artemis plugin that refuses only the second time. The newcomer had the right to the ID, and no later connection or session is touched. The device must connect again.

**Cause.** The takeover is final when the admission commits.

**What a fix needs.** A takeover in two steps, in which the owner is told only once the newcomer has its CONNACK, and gets its row back otherwise. That is a second commit for each takeover, and brokers of 0.6 act on the first. It was not tried.
It would help only with the failed write and the plugin. A device that gives up while its CONNACK is on its way looks to its broker like one that stays, for which the owner must be closed.

**Test.** `BrokerTest.aClientThatIsRefusedAfterItHasTakenItsIdDisplacesNobody`, which is expected to fail. `aClientThatLeavesAfterItHasTakenItsIdHasClosedTheOwner` holds what the manual says of it meanwhile.
