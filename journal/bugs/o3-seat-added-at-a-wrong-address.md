# A seat was added at a wrong address

- **Found by** an independent test of the commands.
- **How it showed.** `seats add` with a wrong port went through. The cluster stopped, and no command mended it.
- **Cause.** A node without a seat is answered at the address in its own beacons, so it caught up. With its seat came the typed address.
- **Fix.** The order is refused if a joiner gives another address as its own.
- **Test.** `SeatOrdersTest.aSeatIsNotAddedAtAnAddressWhereItsNodeIsNot`
- **Cost.** An order must spell a new seat's address as that node's own `--seats` does.
