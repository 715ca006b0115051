# A refused user with a pattern locked a session's owner out

**Found by** an independent test of Aedes, in the code.

**How it showed.** bob had a pattern for the ID of ada's stored session, and was refused because the disks could not be written. From then on ada's device was refused by the stamp, and users without a pattern by the record.

**Cause.** The session gets its new stamp before that is recorded. [The earlier fix](a-refused-connect-keeps-its-id.md) covered only IDs that had no session.

**Fix.** A stamp does not keep out the user whom the record has named since before it. That costs nothing.

**Test.** `BrokerTest.anEntitledUserThatFailsAfterItsStampLeavesTheSessionToItsOwner`.
