# A first time to live on a full schema was `unavailable` for ever

**Found by** an independent test of the tables.

**How it showed.** The write was retried until its deadline, and so was every later one.

**Cause.** The table needs a hidden column first. That edit failed with `too_large`, and nobody was told.

**Fix.** The compiler works out whether the edit would fit, and otherwise refuses the write with `too_large`.

**Test.** `TrueRefusalsTest.aFirstTimeToLiveThatTheSchemaHasNoRoomForIsRefusedForGood`.

**Cost.** None.
