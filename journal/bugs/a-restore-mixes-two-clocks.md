# A restore to a time lacked commits if the standby's clock was ahead

**Fixed.** Found by an independent test of backups.

**How it showed.** With the standby's clock 0.9 or 2 s ahead, a restore from its backup to a time of the other site's turn lacked the commits of that last 0.9 or 2 s. With the clock behind, it refused and advised a step that was too late.

**Cause.** `CopiedPoints` judged commits by the primary's clock, but began and ended its search by the standby's.

**Fix.** It begins before a step that is early enough by the primary's clock, and goes on to the first that is later. Only where no such step follows does it use the standby's clock. It then allows a second, or as much as the last commit took to arrive by the two clocks, which is at least their difference.

**Cost.** A time within that margin of the backup's end is refused.

**Test.** `DoubtfulPointsTest.aTimeOfTheOtherSitesTurnIsByItsClock`.
