# A restart of Artemis lost the wills that it held, or sent them in doubt

**Found by** an independent test of [the fix for wills in an outage](a-delayed-will-is-published-in-an-outage.md).

**How it showed.** A delayed will fell due while Twinlog was out of reach, and its broker was restarted. The will never came. After a first fix, an orderly stop sent it even if its device was back, and a kill still lost it.

**Cause.** The will was only in the heap, and only its session could send it.

**Fix.** The broker's journal has the message, its user, and a fingerprint of the hash that let it in. `HeldWill` routes it with no session, after the same looks for the device and a new check of the user's rights.
Its ID is committed with the message, so that a crash does not double it.

**Cost.** A write to the journal for each will that is held. Other plugins are asked before its send when it falls due, and not again. [A new hash of the same password](a-rehash-loses-a-held-will.md) had a fix of its own.

**Test.** `StoredSessionsTest.aHeldWillOutlastsARestartAndIsJudgedAfterIt`.
