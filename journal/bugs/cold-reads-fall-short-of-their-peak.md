# An overload of cold reads falls short of their peak

**Fixed.**

**Found by** other seeds of `CollapseTest`.

**How it showed.** Reads of a slow disk are offered at ten times the peak, with timeouts of 300 ms. In some orders of events under 0.9 of the peak was answered, and in the worst 0.83.

**Cause.** The lock manager was short of CPU, and not of disk. A client sends its oldest call that still has a hope, so many arrive with a few milliseconds left. Each such call ran once, found that it needed the disk, and then ran out of time.
The estimate of the disk's line could not refuse them, since that line was nearly empty.

**Fix.** While eight or more of a session's calls wait for the disk, a call is refused before it runs if its program's last run needed the disk and it has less time left than the last wait took.

| option | share of the peak in 14 to 24 orders |
| --- | --- |
| Before | 0.875 to 0.999 |
| Count the reads in flight in the line's estimate | 0.894 to 0.980 |
| Do not rest a follower that was late with a large errand | 0.893 to 0.992 |
| Refuse after the first run, with less time left than the last wait | 0.902 to 1.001 |
| The same, with 1.5 and 2 times the last wait | 0.897 to 0.988, and 0.827 to 0.982 |
| Refuse before the first run | 0.934 to 1.014 |

That refusing more after the first run made it worse is what pointed at the CPU.

**Cost.** Such a call might have found its rows in the cache. It is refused with a retryable error.

**Test.** `CollapseTest.soItIsWithColdReadsInAnyOrderOfEvents`.
