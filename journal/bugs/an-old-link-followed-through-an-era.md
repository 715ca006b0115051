# An old link followed through an era

**Fixed**, and never released. **Found by** a review.

**How it showed.** A primary at level 8 [keeps its change log through an era](an-era-cut-off-the-standby.md). If the link and the standby were both of 0.8.0, neither [noted it](a-switch-hid-an-eras-gap.md), so a watch that had seen a lost commit could get no gap after a planned switch. Such a link could also finish a first copy with rows of lost commits.

**Fix.** A reader of protocol version 6 gets a gap at an era's commit, as it did from 0.8.0. So the standby no longer has to note an era for its link, and that code is gone.

**Cost.** None against 0.8.0. The standby goes on once the link is upgraded.

**Test.** `LostSeatsTest.aLinkOfRelease08IsNotLedThroughAnEra`.
