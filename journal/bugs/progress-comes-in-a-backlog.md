# An HTTP watch said `progress` in the middle of a backlog

- **Found by** an independent test of watches.
- **How it showed.** A reader paused for 7 s, and then got `progress` with thousands of old changes still to come.
- **Cause.** The 5 s of quiet were counted from before the last lines were flushed, and waiting events were not looked at.
- **Fix.** They count from after the flush, and a waiting event goes first.
- **Cost.** `progress` comes 250 ms later.
- **Test.** `TwinlogServerTest.aReaderThatHoldsUpItsLinesGetsNoProgressBeforeTheirEnd`
