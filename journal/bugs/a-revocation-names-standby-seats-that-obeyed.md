# A revocation named seats of the standby that had obeyed

**Fixed.** **Found by** a run with a frozen read replica at the standby.

**How it showed.** `credentials revoke` rightly failed and named the replica, but also all three seats.

**Cause.** The link's first question comes before any node has read the change. The frozen node used up its patience, so it never asked the others again.

**Fix.** The last round of questions begins after the time is up.

**Cost.** The failure is reported up to 2 s later.

**Test.** `RevocationsTest`.
