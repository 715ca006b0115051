# A seat with lost tables waited for ever, and named no way out

- **Found by** an independent test of [the fix for lost tables](a-bad-block-that-the-opening-needs-costs-a-vote.md), which had caused it.
- **How it showed.** Of three seats, one was wiped, one had lost its tables, and the third was behind the start of the second's log. No disk had the commits in between. The status said only that a copy was needed, and the manual said to do nothing.
- **Cause.** The advice to run `recover` counted only disks that were new or set aside.
- **Fix.** Once it has listened and found no source, the waiting node names `recover`. If a seat is silent, still opening or hung, it first names that seat as the one that may have a copy.
- **Cost.** None.
- **Test.** `FailingDisksTest.itNamesTheWayOutIfTheOnlyOtherTablesEndBeforeItsLog` and `suchADiskWaitsWhileTheOnlySourceIsCutOff`.
