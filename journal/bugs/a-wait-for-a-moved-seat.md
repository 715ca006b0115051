# No command ended the wait for a seat that had moved

- **Found by** a review of the simulator, whose operator met this wait by changing every node's settings and restarting them all.
- **How it showed.** After a power cut one seat came back at another address. The others waited for its answer at the old one, and `seats replace` failed for want of a lock manager.
- **Cause.** Only a leader records a move, and the disks elect none until the seat has answered. A move that was in the log but not yet in the tables was not used after a restart either.
- **Fix.** A node that knows no leader passes the order to every seat, and each tries a silent seat at the order's address for as long as the order is repeated or [the seat answers there](a-wait-for-a-moved-seat-and-another.md) (`Peers.followMoves`). The leader that results records the move.
  The status names the command. Addresses also come from [the newest roster in the log](old-seats-after-a-kill.md).
- **Test.** `SeatOrdersTest.aMoveEndsTheWaitForASeatThatRunsAtAnotherAddress`. The seeds no longer restart anybody for it.
- **Cost.** None.
- **Rejected.** Answering a seat wherever its beacons come from needs no command. But a second node that is started by mistake would then take the seat of one that is only cut off.
