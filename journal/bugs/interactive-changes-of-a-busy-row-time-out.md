# One client's burst of interactive changes of a busy disk row can time out

**Open.**

**Found by** a harder form of the test for [a busy row that starved](a-busy-row-starves-behind-other-writes.md).

**How it shows.** One client keeps 1,500 puts in flight to a slow disk. It changes one row with `transact` 30 times at once, and then five times a second. In two seeds of six, calls failed as `timed_out`, unsent. Without the burst, or from 30 clients, none failed.

**Cause.** Not traced. An attempt that takes no locks still waits for the disk log's whole line before it learns of its conflict.

**Test.** None, since it shows only in some seeds.
