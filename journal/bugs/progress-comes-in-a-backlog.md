# An HTTP watch said `progress` in the middle of a backlog

- **Found by** a review, in an independent test of watches.
- **How it showed.** Only in the test below, where a reader holds up one line for 5 s, and gets `progress` before the next. Two tries on real processes did not show it.
- **Cause.** The 5 s of quiet were counted from before the last lines were flushed, and waiting events were not looked at.
- **Fix.** They count from after the flush, and a waiting event goes first.
- **A mistake.** At first the empty batches of a busy cluster counted as waiting events, so there was no `progress` at all. An independent test found that, and `aQuietWatchSaysProgressWhileOtherTablesAreBusy` shows it.
- **Cost.** `progress` comes up to 250 ms later.
- **Test.** `TwinlogServerTest.aReaderThatHoldsUpItsLinesGetsNoProgressBeforeTheirEnd`
