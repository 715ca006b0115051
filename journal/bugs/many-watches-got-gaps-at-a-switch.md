# Many watches got gaps at a planned switch

**Fixed.** **Found by** an independent test of the standby.

**How it showed.** Of 1,000 idle watches on one client, many had a gap beside a busy row.

**Cause.** Listeners hear of bare progress in turns. A reset dropped what they had yet to hear, so they resumed from before the table's last write.

**Fix.** A watch is told its progress before it skips.

**Test.** `SiteAnswersTest`.
