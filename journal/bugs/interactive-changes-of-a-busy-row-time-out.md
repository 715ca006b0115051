# One client's burst of interactive changes of a busy disk row timed out

**Found by** a harder form of the test for [a busy row that starved](a-busy-row-starves-behind-other-writes.md).

**How it showed.** One client kept 1,500 puts in flight to a slow disk. It changed one row with `transact` 30 times at once, and then five times a second. In 8 seeds of 16, calls failed as `timed_out`, unsent.

**Cause.** Such transactions take turns in the client. While the disk is slow, `DiskBacklog` takes only about a thousand of a session's calls, and the rest wait in its inbox and in the client. Each turn began behind those, so it took 200 to 800 ms for a commit of 50.

**Fix.** For 3 s after a read of a hot row, the node takes eight times as many of that session's calls, as it does when the disk is quick. In the client, that read passes calls that were made after its transaction began. All of 40 seeds then passed.

**Tried.** With the client's part alone, 2 seeds of 6 failed. Taking more calls only while the lock is held made it 28 of 40.

**Cost.** That session's other disk writes wait on the node, where they can be refused, and no longer in the client.

**Test.** `BusyRowTest`.
