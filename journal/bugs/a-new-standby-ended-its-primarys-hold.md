# A new standby ended its primary's hold

**Fixed.** **Found by** an independent test of the standby's fixes.

**How it showed.** A standby that might lack a revocation was promoted, with its credentials held. The old site copied it anew, and there the revoked token worked, also for writes after a planned switch.

**Cause.** The hold kept the name of a standby's. The new standby copied that row, and the link ended it as that site's own.

**Fix.** The first commit of the promoted site replaces it by a hold that only `credentials confirm` ends. The promotion's own commit would not do, since an old site that follows with no new copy begins after that one.

The first fix ran only at level 8, and another independent test found the bug again with the promoted site held at level 7. The new hold is a plain row, so it is now written at either level.

**Cost.** None.

**Tests.** `RevocationsTest`, and `SiteUpgradeTest.theHoldOfAnOldSiteThatIsPromotedOutlastsANewCopy`.
