# A `KeyedCall` that was run again had no time

**Found by** an independent test of the clients.

**How it showed.** Every repeat through the same object got `unknown_outcome`.

**Cause.** Its constructor fixed the deadline.

**Fix.** Each run has its own (`Asking`).

**Test.** `KeyedCallTest.aCallThatIsRunAgainHasItsWholeTimeAgain`.

**Cost.** None.
