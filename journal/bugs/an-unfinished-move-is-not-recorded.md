# A cluster goes on with an address that it has not recorded

**Open.** Found by a review.

**How it shows.** `seats replace` times out beside a dead seat, and `seats lost` then ends the wait. Unless the first command is repeated, the next restart waits for the old address.

**Cause.** [An ordered address](a-wait-for-a-moved-seat-and-another.md) stays in use after its order has ended, but only an open order asks a leader to record it.

**Options.** The node could go on asking for as long as the seat answers there. This has not been tried.

**Test.** `SeatOrdersTest.aMoveThatTheClusterWentOnWithIsRecorded`, which is expected to fail.
