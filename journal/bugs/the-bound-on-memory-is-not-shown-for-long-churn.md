# The bound on memory is not shown for long churn

**Open.**

**Found by** a review of [the recorded check](../recorded-check-0.6.md#at-full-size) of 0.6.0.

**How it shows.** In ten minutes of churn on 0.6.0, a node had 1,752 MB resident in the middle third and 1,769 MB in the last. No run has passed 2 GB, but none has shown that the growth ends.

**Tried.** In [65 minutes on nine machines](../the-users-case.md#an-hour-of-churn), no node passed 1,845 MiB. Three whose peaks were compared changed by −2 to 7 MiB in the last half hour.
With large disk tables, a node that had led reached 1,970 MiB, so even a slow growth would have little room.

**Test.** None can be expected to fail, since no run has. The missing run is one of a day.
