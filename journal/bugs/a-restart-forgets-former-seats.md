# A repeated `seats remove` is refused after a restart

**Open.** Found by a review.

**How it shows.** The command says that there is no such seat, and exits with 2.

**Cause.** [Former seats](o8-seat-orders-cannot-be-repeated.md) are remembered only by the process that saw them.

**Options.** The configuration could keep the last few names. This has not been tried.

**Test.** `SeatOrdersTest.aRemovalCanBeRepeatedAfterARestart`, which is expected to fail.
