# A paired site's backup restored the points that an era had lost

**Fixed.** Found by an independent test of backups. An earlier fix of 0.9.0 had caused it.

**How it showed.** The disks of a site with a standby went back. A restore until a version or time that they had lost succeeded, without the commits up to there. 0.8.0 refuses it.

**Cause.** A paired site keeps its change log through an era, so that the standby can go on. Its backup then has no gap, and the lost stretch looked like a quiet one.

**Fix.** `LostHistory` refuses a version between an era's commit and the one before. It also refuses a time from that commit until a second after the era began, which its epoch tells. The standby's backup does so for the other site's eras.

**Cost.** Those points are refused even if the era lost nothing, as at a site without a standby.

**Test.** `DoubtfulPointsTest`.
