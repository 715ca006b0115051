# A seats lost that was not enough said only "no leader"

- **Found by** an independent test of the commands.
- **How it showed.** One that left out an awaited seat timed out with no word of that seat.
- **Cause.** The failure gave only the obstacle of the order.
- **Fix.** It also gives what the node waits for.
- **Test.** `SeatOrdersTest.aDeclarationThatIsNotEnoughSaysWhatIsStillAwaited`
- **Cost.** Nothing.
