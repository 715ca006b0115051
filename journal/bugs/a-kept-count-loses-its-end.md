# A keyed count's repeat lost the indexed columns of its `next`

- **Found by** a review of [an earlier fix](x1-a-kept-count-shows-a-dropped-value.md).
- **How it showed.** A keyed write counted by one index. Another index and its column were dropped, and the repeat's `next` had only the row's key.
- **Cause.** The record did not say by which index a step went.
- **Fix.** It notes the columns of that index, in a tally that 0.6.0 passes over.
- **Cost.** About 15 bytes for each such step.
- **Test.** `DroppedValuesTest.aKeptPageLosesOnlyTheEndThatHasADroppedColumn`
