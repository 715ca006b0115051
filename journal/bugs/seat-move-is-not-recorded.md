# A move of a seat was done and not recorded

- **Found by** a run of the simulator.
- **How it showed.** The leader had been restarted with the new address in its settings. `seats replace` succeeded, and a follower kept the old address.
- **Cause.** The leader compared the order with the address that it used, and not with the roster's.
- **Fix.** A move is also recorded when the roster has another address and the seat answers at the order's.
- **Test.** `SeatOrdersTest.aMoveIsRecordedThoughTheLeaderHasTheNewAddressInItsSettings`
- **Cost.** None.
- **What is left.** Such a leader still records nothing if the node at the new address is not running at the order. `soItIsIfTheNewNodeStartsAfterTheOrder` is expected to fail.
