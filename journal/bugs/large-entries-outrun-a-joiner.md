# A stream of large commits kept a restarted node copying

**Found by** an independent test of full tables.

**How it showed.** With nearly full tables, one caller wrote 8 MB in each commit. A restarted node began its copy again and again.

**Cause.** The window keeps one entry that is larger than its ring. The next pushed it out before the joiner had fetched it.

**Fix.** In a stream of entries of over an eighth of the ring, the leader runs no more calls until each joining seat has the last (`JoinerPacer`). Keeping more entries would need heap without a bound.

**Cost.** While a seat joins such a cluster, calls wait for up to a leader's silence after each large entry. A joiner that misses that limit is not waited for during four times as long.

**Test.** `LargeEntriesTest.aCopyEndsThoughTheyComeFasterThanItsLinkCarriesThem`
