# A restore to the other site's version lacked a commit that a reset had moved

**Fixed.** Found by an independent test of backups. An earlier fix of 0.9.0 had caused it.

**How it showed.** The primary acknowledged a write and was killed, so its reset moved that commit to the end of the epoch. A restore from the standby's backup until the acknowledged version succeeded without it.

**Cause.** `CopiedPoints` left out a step whose first commit had a later version than the point. A moved commit's version is only a bound.

**Fix.** It refuses then, by the rule that a site's own backup has.

**Cost.** None.

**Test.** `DoubtfulPointsTest.aVersionOfTheOtherSiteIsRefusedIfAResetMovedTheNextCommit`.
