# Two orders at once took a seat away

- **Found by** an independent test of the commands.
- **How it showed.** Two `seats add` both exited with 0, and one had removed the other's seat.
- **Cause.** The node took its own list of the moment for the one that the command had started from.
- **Fix.** From level 4 the command sends the seats that it read, and the order fails if they have changed.
- **Test.** `SeatOrdersTest.anOrderThatWasWorkedOutFromOlderSeatsRemovesNone`
- **Cost.** Nothing.
