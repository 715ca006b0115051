# A continued scan went on after a reset if its call named the present epoch

**Found by** an independent test of the clients.

**How it showed.** The first page of a memory table came from epoch 1. After a reset, a transaction that continued the scan and wrote to disk committed if it was tied to epoch 2, and its page skipped rows.
Over HTTP it was enough that a second scan of the request had begun in epoch 2.

**Cause.** `SchemaGuard.run` tied a call to its pages' epoch only if the caller had named none.

**Fix.** If the two differ, one of them is over, so the call fails with `wrong_epoch` before it is sent.

**Test.** `ContinuedScanTest.namingThePresentEpochDoesNotCarryAPageOverAReset`.

**Cost.** None.
