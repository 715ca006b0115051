# Disk rows expired more slowly than they were written (open at the highest rates)

**Found by** an independent test of load.

**How it showed.** On a busy machine, at 20,000 new rows a second, the backlog grew for as long as the load lasted.

**Cause.** A table had one sweep in flight, of 2,048 rows, since each locked the start of the index and one shared note until it was published. So a slow commit set the rate, while writers had many commits on their way.

**Fix.** Rows are listed without locks, and deleted by key after a second look at their deadlines. Eight such commits can be on their way.

**Test.** `ExpiryTest.diskRowsGoAsFastAsTheyComeThoughEachCommitIsSlow`.

**Cost.** Each disk row is looked up twice. The rate is still finite: 8,192 rows for each round of the disk log.

**What is left.** Writers can still commit more rows in one round of the disk log than the sweeps delete, and the backlog then grows until they slow down.
In the simulator, with flushes of 100 ms and 20,000 rows always on their way, 127,000 were left after 160,000 had been sent. With 14,000 at a time and a pause for the answers, it stayed under 17,100.
The script that found the bug allows 3 s. On eight cores of a busy machine the last row went 2.1 s late, and with other clusters on those cores 7 and 10 s late.
`ExpiryTest.diskRowsGoAsFastAsTheyComeFromWritersThatNeverPause` is expected to fail.

Neither way to end it was tried. Larger sweeps would take the room for waiting calls from callers. Refusing writes with a time to live while a table is behind would also refuse them after a mass expiry or a long outage.
