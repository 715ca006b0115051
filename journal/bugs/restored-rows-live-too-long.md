# The rows of a restored table lived too long

- **How it showed.** A row had an hour to live, and its table was restored to a point 1.9 s after the write. The copy had 3,599.6 s left. In a quiet cluster any row got its whole life again.
- **Cause.** The restore took the cluster's time from the last commit before the point. That commit had only the stored time, which is up to 10 s old.
- **Fix.** Each commit carries the exact expiry time beside its wall time, and the restore adds the wall time from there to the point. A version between two commits counts as just before the second, since that is how a mistake is undone. A full backup records when it was taken.
- **Not chosen.** Keeping the original deadlines would delete rows that the table had at the point before anybody could read them, and another cluster has another clock.
  A whole cluster still starts from the last commit's time, because seats that name one commit by a version and by a time must get equal tables.
- **Cost.** Six bytes in each disk commit while any table has rows that expire, and one otherwise.
- **Tests.** `ContinuousBackupTest.aFollowerThatStartsInAnOutageWaitsAndRestoredRowsHaveTheTimeThatWasLeft`, `RestorePlanTest.rowsHaveAgedUpToThePoint`
