# Artemis publishes a delayed will after its password was replaced

**Found by** an independent test of Artemis.

**How it showed.** A device with a delayed will vanished, and its password was replaced. The will was published.

**Cause.** `Logins.followAgain` asks only whether the user is enabled.

**Fix.** The check of a will that is due needs its password too.

**Cost.** One hash, if the row has lost the hash that accepted the password.

**Test.** `StoredSessionsTest.theLoginOfADelayedWillNeedsItsPasswordButNotItsHash`.
