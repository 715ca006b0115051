# The audit trail was wrong after a switch

**Fixed.** **Found by** an independent test of the standby.

**How it showed.** It named root for everybody's commits, `audit --follow` repeated entries, and a site kept the entry of a table that it had discarded.

**Cause.** The link merges commits, and the merged one had only the link's credential and the standby's version. Nothing recorded what a new copy gave up.

**Fix.** Each step also writes a summary of each commit in it, which lasts as long as the change log, and notes get a mark with their version. A reader from the other site passes over the origins that it has had. `start` records the range that it discards, whose entries then keep who and when but lose their names.
Ending a step at each change of credential would have needed no new row. But steps follow one another, each with a flush and a round trip.

**Cost.** Up to ten keys for each table and index of a commit cross the line twice. A reader that resumes across a switch reads through the site's copied entries once. It needs feature level 8 at the standby and a link of 0.9.0.

**Test.** `SitePairingTest`.
