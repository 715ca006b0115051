# Busy workers starved the publishing of disk commits

- **How it showed.** `CollapseTest` got a new kind, with rows of 20 KB and a slow disk. With timeouts of 4 s it answered 0.42 of its peak, and a commit spent 1.3 s between its run and its publish.
- **Cause.** A pass of the loop published 64 KiB, and then let the workers in. Under overload their turn on the same thread took 16 ms, and brought several times as much. So the disk log's line filled up, and calls then ran once only to learn that they must wait.
- **Fix.** After breaking off, the next pass may publish 64 KiB for each millisecond that has passed. The share is now 1.56, since the peak is that of 120 callers.
- **Cost.** After a long turn of the workers, the next stop is longer too.
- **Test.** `CollapseTest`, with `WIDE_DISK_WRITES`.
- **Wrong guess.** The rate was a steady 4.7 MB a second, which looked like a window of Raft's. The commits came in multiples of four, which is 64 KiB.

**What is left.** With timeouts of 300 ms the share was 0.65, and 2,887 calls committed too late for their answers. They never waited in line, so no forecast saw them. `AdmissionQueue` now refuses such a call if its credential fills a quarter of the stage.
That gives 0.81 and 852 in the same seed, and 1.10 in another. Scaling the forecast by how full the stage is gave 0.70: a refusal comes after a run, and so costs as much as a commit. The case is not in the test, since it fails only in some seeds.
