# An asynchronous transaction whose function never finished had no deadline

**Found by** an independent test of the clients.

**How it showed.** Its future never completed. A `transact` inside another was not refused either, and committed by itself on each attempt of the outer one.

**Cause.** Only round trips had deadlines, and nothing knew that a thread was inside a transaction.

**Fix.** The client looks over its open transactions on its tick, and fails one that is overdue or whose client has closed. It commits nothing if its function finishes later. A blocking `transact` inside another of the same client throws.

**Test.** `CallersMistakesTest.aFunctionThatNeverFinishesFailsAtItsDeadlineAndCommitsNothingLater` and `ClientTest.aTransactionInsideAnotherIsRefused`.

**Cost.** An entry in a set for each open transaction.
