# An HTTP watch took other rows after a switch

**Fixed.** **Found by** an independent test of the standby.

**How it showed.** Two key columns had swapped names. A watch of a prefix resumed at the new site, and got the rows of the mirrored prefix.

**Cause.** The new site looked up the old site's version among its own, which are all later. So it gave the table's first definition.

**Fix.** Such a version stands for the moment of the switch if the table was not written after it. Otherwise its columns are unknown, and the watch has a gap anyway.

**Test.** `SiteAnswersTest`.
