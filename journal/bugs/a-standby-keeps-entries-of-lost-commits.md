# A standby kept the trail's entries of lost commits

**Fixed.** **Found by** an independent test of [the trail after a switch](the-trail-was-wrong-after-a-switch.md).

**How it showed.** The primary's disks went back behind a commit that the standby had, and the standby got `start --discard`. Its trail still said `create table extra`, with no `discarded:`.

**Cause.** Neither site's record says how far a primary's disks went back.

**Fix.** The primary's own trail does. `start` asks it for its last note before the standby's position, and the commit that drops the tables stores that range of origins.
A commit that was unsettled on the old disks survives under another version, so the range comes with a fingerprint of each such note. Bisecting the change log was the other choice, but that may be cut, and only notes outlast a new copy anyway.

**Cost.** One more call, and a few bytes in the site's record. Both sites need level 8.

**Test.** `StandbysTrailTest`.
