# A device that returned early found its whole backlog set aside

**Fixed.** Found by an independent test of Artemis with a journal.

**How it showed.** 1,500 devices moved while their broker was down. Those that returned just after it had reached Twinlog again got nothing, and their messages were in `$twinlog-undelivered`.

**Cause.** The broker learned the time of a move only from its watch or its background reads. Until then, every message counted as later than the move.

**Fix.** The admission has read the row, and so gives that time itself, as does each retirement. With no time at all, the boundary is the start of the broker's run.

**Cost.** None.

**Test.** `StopsAndReturnsTest.aDeviceThatIsBackBeforeTheNewsOfItsMoveGetsItsBacklog`.
