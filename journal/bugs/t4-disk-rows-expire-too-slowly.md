# Disk rows expired more slowly than they were written

**Found by** an independent test of load.

**How it showed.** On a busy machine, at 20,000 new rows a second, the backlog grew for as long as the load lasted.

**Cause.** A table had one sweep in flight, of 2,048 rows, since each locked the start of the index and one shared note until it was published. So a slow commit set the rate, while writers had many commits on their way.

**Fix.** Rows are listed without locks, and deleted by key after a second look at their deadlines. Eight such commits can be on their way, each with a note of its own.

**Test.** `ExpiryTest.diskRowsGoAsFastAsTheyComeThoughEachCommitIsSlow`.

**Cost.** Each disk row is looked up twice. The rate is still finite: 8,192 rows for each round of the disk log.

**What is left.** The script that found it allows 3 s. On eight cores of a busy machine the last row went 2.1 s late, and with four other clusters on those cores 7 s late.
