# A restart beside an empty disk and lost tables leaves no majority

**Open.** Found by a review of [the fix for lost tables](a-bad-block-that-the-opening-needs-costs-a-vote.md).

- **How it shows.** Of three seats, one has an empty disk, one cannot open its tables, and the third restarts before they have been copied from it. The second gives up its vote, and the cluster waits for `recover`.
- **Cause.** A restarted disk lends no tables until a majority has noted its start, and a disk without tables can note none.
- **What a fix needs.** A disk that lends its tables while it is being checked, or one that is a witness without them. The first must not spread the tables of an old or forked disk.
- **Why neither was built.** Both were weighed on paper. A mistake in either loses commits, and the wait loses none.
  A borrower would have to match the copy's last entry against its own log, and to read its own verdicts on the lender. The lender's tables may still end before that log, since it replays nothing while it is checked.
  A witness must report its disk's id, and the other checks take such a report for a whole one, with a last entry and voters. Only the tables have the voters.
- **Test.** `FailingDisksTest.itKeepsItsVoteThoughTheOnlySourceRestarts` is expected to fail.
