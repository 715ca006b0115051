# Rows expired early after a switch

**Fixed.** **Found by** an independent test of the standby.

**How it showed.** A primary's fast clock was put right, and it was restarted. After a planned switch, 100 rows with 50 minutes to live were gone in 7 s at both sites.

**Cause.** The standby kept the highest time of expiry that the primary had ever reported. That time can go back at a reset, and later deadlines go by the lower one.

**Fix.** It keeps the latest reading. The link computes that, so it must be of 0.9.0.

**Test.** `SiteClocksTest`. Every transaction of `SwitchSeedsTest` now also puts a row with a time to live, while the clocks jump.
