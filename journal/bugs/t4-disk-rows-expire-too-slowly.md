# Disk rows expired more slowly than they were written

**Found by** an independent test of load.

**How it showed.** On a busy machine, at 20,000 new rows a second, the backlog grew for as long as the load lasted.

**Cause.** A table had one sweep in flight, of 2,048 rows, since each locked the start of the index and one shared note until it was published. So a slow commit set the rate, while writers had many commits on their way.

**Fix.** Rows are listed without locks, and deleted by key after a second look at their deadlines. Eight such commits can be on their way.

**Test.** `ExpiryTest.diskRowsGoAsFastAsTheyComeThoughEachCommitIsSlow`.

**Cost.** Each disk row is looked up twice. The rate is still finite: 8,192 rows for each round of the disk log.

**At the highest rates** writers could still commit more rows in one round of the disk log than the sweeps delete, and the backlog then grew until they slowed down.
In the simulator, with flushes of 100 ms and 20,000 rows always on their way, 127,000 were left after 160,000 had been sent. With 14,000 at a time and a pause for the answers, it stayed under 17,100.
The script that found the bug allows 3 s. On eight cores of a busy machine the last row went 2.1 s late, and with other clusters on those cores 7 and 10 s late.
`ExpiryTest.diskRowsGoAsFastAsTheyComeFromWritersThatNeverPause` shows it.

**The second fix.** In that test the commits are not the limit. A table had one listing at a time, of 1,024 rows, and each waited about 0.9 s for the disk while the writers' rows were read. These are the rows left after 50,000, 100,000, 150,000 and 200,000 were sent:

| Change | Rows left, in thousands |
| --- | --- |
| None | 30, 74, 115, 154 |
| One listing fills all of the 8 lanes that are free | 30, 50, 72, 87 |
| The same with 32 lanes | The test passes, and most listings reach the last due row |

More lanes without the larger listing changed nothing. The last row was at first not kept, since its 32,768 rows for each table wait in the room that callers share, and writers were then refused.
It is in now, with [fair shares](../fair-shares.md): sweeps take turns at the disk as one credential, and a client whose calls queue for the disk is held back instead of refused.
Sweeps get one share, so several credentials that all flood a saturated disk with expiring rows could still outrun them.
In one run of the script on crowded cores, the last row still went 3.1 s late.

**The third fix.** A sweep had one commit at a time in a shared disk log, as each writer had, and its deletes of 1,024 rows counted as long fetches, of which four run at a time.
Deletes now have 512 rows, listings go first among the long reads, and the store's own work has four shares of the disk log. The first two alone made the test with writers that never pause fail, since they halved the sweep's share.
On crowded cores the script's last row went 0.36 s late, against 2.5 s, in one run each. A fifth to a quarter of the writes were refused in both.

**Many credentials** did not outrun the sweep in the simulator. A hundred of them each kept a commit of 1,000 rows on its way, with flushes of 100 ms. After 300,000 rows in 4.3 s, 2,000 were left, and went within 0.3 s.
Giving the sweep as many shares as all credentials together left 1,000, and was not kept. A count that ran during the flood had suggested a backlog, but its pages followed the new rows.

**What is left.** A lock manager whose writers keep it fully busy falls behind with the deletes. In the simulator the stored keys grew to 76,000 in 34 s. `ExpiryTest.andOnNodesThatAreShortOfCpu` is expected to fail.
