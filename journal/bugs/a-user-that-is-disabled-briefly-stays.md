# A user that was disabled and enabled again between two reads kept its connections

**Found by** a review.

**How it showed.** With the broker library and a real node, a connection outlived both changes.

**Cause.** News of a change only asked for a read, which found the user as before.

**Fix.** News that a user was disabled or deleted revokes the logins that were accepted by an earlier version.

**Cost.** One reference for each login.

**Test.** `BrokerTest.aUserThatWasDisabledForAMomentLosesItsConnections`.
