# Many transactions of 300 reads collapsed

- **Found by:** an independent test of load.
- **How it showed:** From 1,000 threads, `transact` with 300 reads and no conflict committed 15 to 57 times a second. With 250 reads it was 600.
- **Cause:** Past 256 steps an attempt takes locks, and the client's window counts only trips without locks. So too many begin, and those that the lock manager has no room for run again from the start.
- **Fix:** Such an attempt waits for one of the client's `LongTurns` before its first lock, and the wait fills the window. The number of turns falls with each refusal, and creeps up again. A transaction that was refused after it had grown long under locks waits for a turn in its next attempt.
- **Test:** `LongTransactionsTest`. On processes, on eight busy cores, 1,000 threads then committed 102 times a second, and 100 threads 288 times.
- **Cost:** At first only 48 long transactions of a client hold locks at a time.

That run was short of the aim of half the rate of 100 threads. A scripted cluster that serves a fixed number of calls a millisecond showed two more causes:

- The window took long transactions for stuck, since none of them ended for 250 ms. So it let all the others in, and they ran out of time together. An answered trip now counts as progress.
- It took the time of a transaction that began first for that of one with no queue, though its later trips had queued. So it aimed at seconds. That time now counts only if few trips are out when the transaction ends.

| commits a second, by calls served a millisecond | 10 | 30 |
| --- | --- | --- |
| 100 callers | 33 | 99 |
| 1,000 callers, before | 0 | 5 |
| With the first change | 24 | 51 |
| With both | 32 | 99 |

`CrowdTest.longTransactionsCommitAtNearlyTheRateThatTheClusterCanServe` shows it. In one later run on processes, on eight busy cores, 1,000 threads committed 447 times a second and 100 threads 297 times.

A client begins with 256 transactions at once, and they all timed out if the cluster could not serve their reads in one timeout. A smaller first window would only move that bound, since short transactions open the window before long ones come.
So a transaction of over 16 steps also counts as long once its trips have taken a fifth of its timeout, while over 64 are open. It then takes locks, which it might not have needed.
`someOfTheFirstCrowdCommitThoughTheClusterIsTooSlowForAll` shows it.
