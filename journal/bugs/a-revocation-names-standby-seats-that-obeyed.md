# A revocation names seats of the standby that have obeyed

**Open.** Found by hand, with a frozen read replica at the standby. No access is wrong.

**How it shows.** `credentials revoke` rightly fails and names the replica, but it also names all three seats. Once the replica is forgotten, a repeat succeeds.

**Cause.** The link's first question comes before any node has read the change. Its wait for the frozen node uses up its patience, so it never asks the others again.

**What should do.** `RevocationRelay.ask` could decide before a round, and not after it, whether that is the last. It has not been tried.

**Test.** None. The simulator's stand-in for the nodes answers at once.
