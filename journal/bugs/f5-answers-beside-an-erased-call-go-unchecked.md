# The wave left some answers unchecked at a reset, and passed

- **Found by** a review of the fault runner. One full run had 623 such answers.
- **How it showed.** Once a call on a device had been erased, `Ledger` accepted any answer about that device from the same epoch, even an impossible one.
- **Cause.** The erased call may or may not have run, and the ledger kept only one state for each device.
- **Fix.** For such a device it follows every state that is possible (`Possibilities`). An unanswered call may have run before any later answer, or never, and an admission only once. An answer that no state explains is wrong. The figure `uncheckedAnswers` is gone.
- **Test.** `LedgerTest`. `DeviceTrafficTest` shows that a sound store still passes across a reset, with all calls on one key too.
- **Cost.** None.
- **Limit.** If an answer shows only that one of several unanswered calls has run, all of them stay possible. So a wrong answer can still pass if it names one of them.
