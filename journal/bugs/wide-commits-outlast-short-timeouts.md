# Large rows on a slow disk commit after short timeouts

**Open.**

**Found by** `CollapseTest`, as what [an earlier fix](busy-workers-starve-publishing.md) left.

**How it shows.** Rows of 20 KB are offered at ten times the peak, with timeouts of 300 ms and flushes of up to 80 ms. 0.88 of the peak is answered, and some calls end as `unknown_outcome`.

**Cause.** Such calls find room in the disk log at once, and the forecast goes by commits that have already left it. The earlier entry has two attempts.

**Tried.** A forecast that follows the slowest recent commits, and not their mean. On four seeds, the unknown outcomes fell from 703 to 907 down to 221 to 440, and three seeds still had under 0.9 of the peak. Refusing from a sixteenth of the stage as well left 53 to 106, at 0.4 of the peak.

**Test.** `CollapseTest.soItIsWithWideDiskWritesAndShortTimeouts`, which is expected to fail.
