# One credential took every read of the change log

- **Found by:** an independent test of heavy and odd callers.
- **How it showed:** 900 watchers of one tenant resumed behind commits of 5 MB. Another tenant's watch of a small table heard nothing for seconds. The first tenant's streams ended again and again, as if no node could be reached.
- **Cause:** A node makes one read of the log at a time, and served the calls in the order of their arrival. Each gives up after 2 s, and was then told `unavailable`, so its client shunned the node.
- **Fix:** Credentials take turns (`ChangeReads.nextInTurn`). A call that only waited behind others gets `overloaded`, and its watch counts as paused. So does one that fills a gap while its node still answers.
- **Test:** `PlacesTest.readsOfTheChangeLog`, `aWatchThatWaitsForItsTurnIsPausedAndNotCutOff`, `aWatchThatFillsAGapIsPausedWhileItsNodeAnswers` and `aNodeThatHasTooManyReadsOfTheChangeLogIsNotUnavailable`.
- **Cost:** Each read looks through the waiting calls once more.
