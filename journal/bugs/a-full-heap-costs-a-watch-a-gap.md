# A full heap cost a disk watch a gap

- **Found by** a review of [an earlier fix](an-exception-stalls-a-gaps-filling.md).
- **How it showed.** A Java watch whose heap was full for a moment got a gap, though the change log had its changes.
- **Cause.** `GapFiller` gave up on any error, since `ChangeReader` moved its place before its listener had the event. `Watch` did the same for a batch that it could not decode.
- **Fix.** The place moves afterwards. The watch drops the changes that it holds back, and reads again after a growing pause. A batch of a disk table is decoded again in the same way. Each failure is reported.
- **Cost.** A watch whose heap never has room for one commit waits, where it used to skip that commit.
- **Test.** `FullHeapTest.aPageThatMeetsAFullHeapIsReadAgain` and `aDiskWatchWaitsForRoomToDecodeItsChanges`
