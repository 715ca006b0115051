# The bound on memory is not shown for long churn

**Open.**

**Found by** a review of [the recorded check](../recorded-check-0.6.md#at-full-size) of 0.6.0.

**How it shows.** In ten minutes of churn on 0.6.0, a node had 1,752 MB resident in the middle third and 1,769 MB in the last. No run has passed 2 GB, but none has shown that the growth ends.

**Tried.** Nothing since. The churn of half an hour has not been run on this release.

**Test.** None can be expected to fail, since no run has. The missing run is `CrowdTest` with `-Dcrowd.seconds=1800`.
