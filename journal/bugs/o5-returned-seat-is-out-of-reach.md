# A seat that returned at a new address was out of reach

- **Found by** an independent test of the commands.
- **How it showed.** A node that had run since before the seat was removed never reached it again.
- **Cause.** A node's settings come before the roster, and still had the old address.
- **Fix.** A node that hears a seat from the roster's address, and gets no answer at the one in its settings for 3 s, tries the other. Letting the roster always win would have ended moving a cluster by its settings.
- **Test.** `SeatOrdersTest.aSeatThatReturnsAtANewAddressIsReachedByNodesWithOldSettings`
- **Cost.** Nothing.
