# One credential with a time to live locked out all later ones

**Found by** an independent test of rights.

**How it showed.** `add` and `rotate` succeeded, and their tokens were refused.

**Cause.** The table gains a hidden column, and `CredentialRows` took only rows of exactly three.

**Fix.** It takes the first three, and ignores the rest.

**Test.** `RevocationTest.aCredentialThatExpiresLeavesLaterOnesWorking`.

**Cost.** None.
