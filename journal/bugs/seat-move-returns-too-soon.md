# A move of a seat returned before its node was there

- **Found by** an independent test of the commands.
- **How it showed.** `seats replace n2 n2=NEW` exited with 0 at once. Stopping the next old node then stopped all commits.
- **Cause.** The names were unchanged, so the order was done as soon as the address was committed.
- **Fix.** It waits until a node at the new address has both votes.
- **Test.** `SeatOrdersTest.aMoveIsDoneOnlyOnceTheNodeAtTheNewAddressVotes`
- **Cost.** A move to an address where nothing runs now fails after a minute, although the address has changed.
