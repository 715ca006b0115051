# A move of a seat was done and not recorded

- **Found by** a run of the simulator.
- **How it showed.** The leader had been restarted with the new address in its settings. `seats replace` succeeded, and a follower kept the old address.
- **Cause.** The leader compared the order with the address that it used, and not with the roster's.
- **Fix.** A move is recorded whenever the roster has another address, unless the seat answers from somewhere else.
- **Test.** In `SeatOrdersTest`: `aMoveIsRecordedThoughTheLeaderHasTheNewAddressInItsSettings`, `soItIsIfTheNewNodeStartsAfterTheOrder` and `theLeadersOwnAddressForASilentSeatIsNoMoveUnlessTheOrderSaysSo`.
- **Cost.** An order lists the seats that the operator did not name, from feature level 5.
- **What was not enough.** Release 0.5.0 recorded the move only if the new node was already answering.
  Going by the roster alone is too much: the command copies the other seats' addresses from the leader's status, so the leader's private address for a silent seat would be given to everybody.
