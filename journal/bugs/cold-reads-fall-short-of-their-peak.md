# An overload of cold reads falls short of their peak

**Open.**

**Found by** other seeds of `CollapseTest`.

**How it shows.** Reads of a slow disk are offered at ten times the peak, with timeouts of 300 ms. In 8 seeds of 14, under 0.9 of the peak was answered, and in the worst 0.83. Those runs had the second attempt at [another bug](a-rationed-leader-is-examined-late.md), which changes only when probes are sent.

**Cause.** Not traced. In each run about 300 calls ran out of time while they waited for a read. The worst runs had the most refusals of "too many reads are waiting for the disk", after which a client holds back calls of that kind.

**Test.** `CollapseTest.soItIsWithColdReadsInAnyOrderOfEvents`, which is expected to fail.
