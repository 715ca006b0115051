# A keyed write with a timeout of 1 s ended after 10

**Found by** an independent test of the clients.

**How it showed.** The majority was frozen between a disk commit and the note of its version.

**Cause.** The note had a timeout of its own, and the answer waits for it.

**Fix.** All calls of one asking share its deadline (`Asking`).

**Test.** `KeyedCallTest.aDiskRequestEndsNearItsDeadlineThoughTheDisksHangJustAfterItsCommit`.

**Cost.** None. A call that began near the deadline [used to get more time](a-hung-disk-hides-a-keyed-commit.md).
