# A standby keeps the trail's entries of lost commits

**Open.** Found by an independent test of [the trail after a switch](the-trail-was-wrong-after-a-switch.md). No fix has been built yet.

**How it shows.** The primary's disks go back behind a commit that the standby has, and the standby gets `start --discard`. Its trail still says `create table extra`, with no `discarded:`, though there is no such table.

**Cause.** `ExtraCommits.lostAfter` knows where two primaries parted, but not how far a primary's disks went back. Neither site's record has that. To mark all that the standby copied would take the names from true entries.

**What would fix it.** `start` could bisect the primary's change log for its last commit up to the standby's position. `SiteMarks` would need a second list, of origins: one step holds several commits, and in generation zero both sites use the same versions.
A commit that was unsettled on the old disks can survive under another version, so a range of origins alone would mark it wrongly.

**Test.** `DiscardedCopiesTest`, which is expected to fail.
