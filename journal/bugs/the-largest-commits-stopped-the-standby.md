# The largest commits stopped the standby

**Fixed.** **Found by** an independent test of the standby, and a review.

**How it showed.** After one keyed write of 17 MB the link exited at each start, and the status said nothing. One transaction of 50,000 rows did the same.

**Cause.** A frame was smaller than the largest commit with its record of the request. And the write of the site's own record counted against the limits that the commit had used up.

**Fix.** A request's frame may have 21 MiB, and the record is outside the limits. A commit's entries for the audit trail take further steps if they pass a megabyte. A standby that cannot take a commit, as at feature level 7, says so in its status, and the link goes on trying.

**Cost.** The one oversized frame that a node holds at a time may be 4 MiB larger.

**Test.** `SiteLimitsTest` and `SiteUpgradeTest`.
