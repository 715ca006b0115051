# An era cut off the standby

**Fixed.** **Found by** an independent test of the standby.

**How it showed.** After `seats lost` at the primary, the standby needed a whole new copy although nothing was lost. An old site could not export its extra commits.

**Cause.** An era erased the change log.

**Fix.** A paired site at feature level 8 keeps it, and logs the era's own changes as a commit. The chain of checksums tells a standby or a backup whether it has a commit that was lost. Watches still get a gap, since a bare version proves nothing. A first copy begins again, because its rows are ahead of the chain.

**Test.** `LostSeatsTest`.
