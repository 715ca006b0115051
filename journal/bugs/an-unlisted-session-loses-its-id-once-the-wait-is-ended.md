# After `sessions stop-waiting`, a stranger can take the ID of a session that is not on record

**Found by** a review of the known limits.

**How it shows.** The stranger does not get the session, but its owner is refused while the stranger has the ID.

**Why it is open.** The refusal is the default, and this command is the operator's way to end it. See [the arguments](../no-fix-arguments-agent.md).

**Test.** `SessionsTest.aSessionThatIsNotOnRecordKeepsItsIdOnceTheWaitIsEnded`, which is expected to fail.
