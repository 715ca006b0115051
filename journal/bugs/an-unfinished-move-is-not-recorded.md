# A cluster went on with an address that it had not recorded

**Found by** a review.

**How it showed.** `seats replace` timed out beside a dead seat, and `seats lost` then ended the wait. Unless the first command was repeated, the next restart waited for the old address.

**Cause.** [An ordered address](a-wait-for-a-moved-seat-and-another.md) stayed in use after its order had ended, but only an open order asked a leader to record it.

**Fix.** A leader records each ordered address at which its seat answers, its own included.

**Cost.** None.

**Test.** `SeatOrdersTest.aMoveThatTheClusterWentOnWithIsRecorded`.
