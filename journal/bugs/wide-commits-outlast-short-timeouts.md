# Large rows on a slow disk commit after short timeouts

**Open.**

**Found by** `CollapseTest`, as what [an earlier fix](busy-workers-starve-publishing.md) left.

**How it shows.** Rows of 20 KB are offered at ten times the peak, with timeouts of 300 ms and flushes of up to 80 ms. 0.88 of the peak is answered, and some calls end as `unknown_outcome`.

**Cause.** Such calls find room in the disk log at once, and the forecast goes by commits that have already left it. The earlier entry has two attempts.

**Test.** `CollapseTest.soItIsWithWideDiskWritesAndShortTimeouts`, which is expected to fail.
