# A copy carried a replica past a revocation

**Found by** the first seeds with credentials.

**How it showed.** A read replica fell out of its source's window and copied the memory tables. It then had rows from after a revocation, and still took the token until its next read of the credentials.

**Cause.** A replica withholds a credential when it applies the commit that changes it, and a copy skips commits. The other guard, for a node that has been away, looks only every 250 ms, and so can miss a quick copy.

**Fix.** After a copy or a reset, a replica takes only the root token until it has read the credentials again.

**Cost.** Its other connections close at each copy, as they already did at a slow one.

**Test.** `RevocationSeedsTest`, whose seed 11 failed without the fix.
