# One run of churn paused all commits for a second

- **Found by** half an hour of churn on nine separate machines.
- **How it showed.** Once, nothing committed for 1,018 ms, with no election. The scenario allows a second. The logs are gone, and a later full run paused for at most 71 ms.
- **Cause.** Not known. [One state fits](../fault-testing.md#the-two-pauses): the connections of the leader's memory log stall, while its heartbeats pass on others. `OutgoingPeer` replaced a connection 1,000 ms after a receipt was due.
  A pause of the driver or of its links would have looked the same. Reading the receipts' code found no way in which a sound connection stalls.
- **Fix.** For that state. If another connection to the same node gets a receipt meanwhile, neither the path nor the node is the cause, and the wait is 500 ms. Otherwise it is 900 ms, so a follower that is briefly busy keeps its connections.
  A receipt is due within 450 ms of the last, so the state now costs 500 to 950 ms. A leader also logs any pause over 400 ms.
- **Test.** `TcpPeerNetworkTest.aStalledConnectionIsGivenUpWithinASecond` and `ConnectionTimeoutsTest`. They do not show that such a stall caused this pause.
