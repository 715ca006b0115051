# Later indexes could hold up a build for ever

- **Found by** a review.
- **How it showed.** In the simulator, the build of an index stopped for each new index of an earlier table.
- **Cause.** `IndexBuilder` took the first table that had an index to build.
- **Fix.** It takes the oldest index.
- **Cost.** A small index of an early table now waits for an older, large one.
- **Test.** `QueryTest.anIndexIsNotOvertakenByLaterOnes`
