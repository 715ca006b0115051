# A keyed write with a timeout of 1 s ended after 10

**Found by** an independent test of the clients.

**How it showed.** The majority was frozen between a disk commit and the note of its version.

**Cause.** The note had a timeout of its own, and the answer waits for it.

**Fix.** All calls of one asking share its deadline (`Asking`).

**Test.** `KeyedCallTest.aDiskRequestEndsNearItsDeadlineThoughTheDisksHangJustAfterItsCommit`.

**Cost.** A call that begins near the deadline still gets a quarter of the timeout, so an asking can end that much late.
