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

**An attempt, which was not kept.** In that test the commits are not the limit. A table has one listing at a time, of 1,024 rows, and each waits about 0.9 s for the disk while the writers' rows are read. These are the rows left after 50,000, 100,000, 150,000 and 200,000 were sent:

| Change | Rows left, in thousands |
| --- | --- |
| None | 30, 74, 115, 154 |
| One listing fills all of the 8 lanes that are free | 30, 50, 72, 87 |
| The same with 32 lanes | The test passes, and most listings reach the last due row |

More lanes without the larger listing changed nothing. The last change only moves the limit, and has a price: its 32,768 rows for each table wait for the disk in the room that callers' calls share.
Writers with 40,000 rows on their way were refused for lack of that room, so a mass expiry would probably have callers refused. A full fix needs a share of that room, and of the disk's turns, that grows with the backlog.
Refusing writes with a time to live while a table is behind was not tried. It would also refuse them after a mass expiry or a long outage.
