# A call never ended if its answer met a full heap

- **Found by** a review of [an earlier fix](a-full-heap-leaves-a-mirror-wrong.md).
- **How it showed.** By reading, and in a test that throws at that place. It was not shown with a real heap.
- **Cause.** The call was taken out of flight before its result was built, so not even its deadline found it.
- **Fix.** `DroppedAnswers` takes the call without allocating, and hands the answer over at the next tick. If the answer was a retryable refusal, the call may have been sent again, so it ends as unknown after its deadline.
- **Cost.** A look-up for each answer, and three fields in each call.
- **Test.** `FullHeapTest.aCallEndsThoughItsAnswerMeetsAFullHeap`
