# An exception stalled a watch that was filling a gap

- **Found by** reading `GapFiller`.
- **Cause.** Each step of the filling starts the next. If one threw, as on a full heap, a future swallowed the error, and the watch held back all later events for ever.
- **Fix.** The error is reported, the listener gets the gap, and the watch goes on. The same holds for a batch that was held back meanwhile.
- **Cost.** None.
- **Test.** `FullHeapTest.aWatchThatFailsWhileItFillsAGapReportsTheGapAndGoesOn`
