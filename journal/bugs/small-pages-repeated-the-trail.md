# Small pages repeated the trail after a switch

**Fixed.** **Found by** an independent test of [the earlier fix](the-trail-was-wrong-after-a-switch.md).

**How it showed.** A reader went on at the new site after the old one's version, and got all its entries again. The new site had a page or more of its own, such as refusals or a first copy.

**Cause.** `AuditResumption` stopped at a full page before it had found the reader's place. The next query had a standby's version, for which nothing is passed over.

**Fix.** It holds the full page and reads on, until it meets an entry that the reader lacks or the copies end. An entry that the reader has had drops the page.

**Cost.** That first query also reads through a whole first copy's entries. It holds less than two pages.

**Test.** `AuditResumptionTest.theStandbysOwnEntriesHideNoPlaceAtAnySizeOfPage`.
