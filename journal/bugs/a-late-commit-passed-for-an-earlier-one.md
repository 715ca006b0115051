# A late commit passed for an earlier one

- **Found by** an independent test of the backups.
- **How it showed.** A restore to a time had a delete that came later, under a slow clock. With right clocks and a slow flush, two restores to one time differed.
- **Cause.** The search noticed a clock that went back only if some commit had passed the point first. That the follower had seen the cluster pass it was forgotten at the next append.
- **Fix.** A commit whose time is already covered begins a new file, so the old header keeps the evidence. Within a second the first answer stands, and beyond that the restore names both versions. So it does if the last commit before the point is a second older than an earlier one.
- **Cost.** A time after the last commit can be restored up to half a second later. Commits that wait longer than 250 ms can make small files.
- **Test.** `RestorePlanTest.aTimeThatWasCoveredNeverGetsAnotherCommit`, `aCommitUnderASlowClockDoesNotPassForAnEarlierOne`
