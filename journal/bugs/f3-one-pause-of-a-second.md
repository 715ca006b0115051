# One run of churn paused all commits for a second (open)

- **Found by** half an hour of churn on nine separate machines.
- **How it showed.** Once, nothing committed for 1,018 ms, with no election. The scenario allows a second. The logs are gone, and a later full run paused for at most 71 ms.
- **Cause.** Not known. [One state fits](../fault-testing.md#the-two-pauses): the connections of the leader's memory log stall, while its heartbeats pass on others. `OutgoingPeer` replaces a connection after 1,000 ms without a receipt.
  A pause of the driver or of its links would have looked the same. Reading the receipts' code found no way in which a sound connection stalls.
- **Fix.** None. Receipts come every 400 ms, and from the receiver's loop, so a much shorter limit would drop sound connections, and all that they hold, whenever a follower is briefly busy. That was not tried. A leader now logs any pause over 400 ms.
- **Test.** `TcpPeerNetworkTest.aStalledConnectionIsGivenUpWithinASecond`, which is expected to fail. It shows that such a stall costs over a second, and not that one caused this pause.
