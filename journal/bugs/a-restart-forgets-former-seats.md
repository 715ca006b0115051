# A repeated `seats remove` was refused after a restart

**Found by** a review.

**How it showed.** The command said that there was no such seat, and exited with 2.

**Cause.** [Former seats](o8-seat-orders-cannot-be-repeated.md) were remembered only by the process that saw them.

**Fix.** The tables' header ends with the names of the last 256 seats that have left. Earlier releases pass over them.

**Cost.** Those names, on each disk.

**Test.** `SeatOrdersTest.aRemovalCanBeRepeatedAfterARestart`.
