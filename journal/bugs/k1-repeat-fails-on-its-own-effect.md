# The repeat of a committed keyed request was told that it was not applied

**Found by** an independent test of the clients.

**How it showed.** A request that deleted a row and wrote under a key from that row committed. Its repeat got `wrong_type`, with the outcome `not_applied`.

**Cause.** The key is checked after the program's own steps, and only some errors were looked up before they were believed. A look-up that failed passed on its own error, which also said `not_applied`.

**Fix.** Every error that is not retryable is looked up first (`KeyedCall.Run.explain`). A look-up that fails gives `unknown_outcome`, unless its error shows that there is no record.

**Test.** `KeyedCallTest.aRepeatGetsTheFirstAnswerThoughItsOwnEffectGivesItTheWrongType` and `aRepeatWhoseRecordCannotBeLookedUpIsNotToldThatItWasNotApplied`.

**Cost.** `wrong_type` takes two more round trips, and `forbidden` one.

Checking the key before the steps would not have been enough, since a program is compiled before any step runs.
